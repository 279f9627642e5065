"""Samba with the configuration of docs/gateways.md agrees with a second mount, also after a leader's death."""
# Properties: seconds=10
import re
import subprocess

from gateway import Gateway, read_documented_block
from harness import run_command, run_test, write_file

CLIENT_COMMAND = ["smbclient", "//gateway/runs", "--user=ann%password", "--timeout=120", "--command"]


class SambaGateway(Gateway):
    def __init__(self):
        super().__init__("/runs")
        for path in "/etc/samba", "/run", "/var/cache/samba", "/var/lib/samba", "/var/log/samba":
            run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path)
        run_command("mkdir", "/run/samba", "/var/lib/samba/private")
        write_file("/etc/samba/smb.conf", read_documented_block("[global]").encode())
        run_command("smbpasswd", "-s", "-a", "ann", input="password\npassword\n")
        self.start_server(["smbd", "--foreground", "--debug-stdout"], 445, stdin=subprocess.DEVNULL)

    def list_names(self):
        return re.findall(r"^  (\w+) ", run_command(*CLIENT_COMMAND, "ls").stdout, re.MULTILINE)

    def upload_file(self, path, name):
        run_command(*CLIENT_COMMAND, f"put {path} {name}")

    def download_file(self, name, path):
        run_command(*CLIENT_COMMAND, f"get {name} {path}")

    def rename_file(self, name, new_name):
        run_command(*CLIENT_COMMAND, f"rename {name} {new_name}")

    def delete_file(self, name):
        run_command(*CLIENT_COMMAND, f"del {name}")

    def make_stream_command(self, name, size):
        return [*CLIENT_COMMAND, f"put - {name}"]


run_test(lambda: SambaGateway().check_operations())
