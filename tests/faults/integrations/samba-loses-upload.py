"""Samba with the configuration of docs/gateways.md agrees with a second mount, also after a leader's death."""
# Properties: seconds=10
import re

from gateway import SMB_CLIENT_COMMAND, Gateway, start_samba
from harness import run_command, run_test


class SambaGateway(Gateway):
    def __init__(self):
        super().__init__("/runs")
        start_samba(self.gateway_mount + "/runs")

    def list_names(self):
        return re.findall(r"^  (\w+) ", run_command(*SMB_CLIENT_COMMAND, "ls").stdout, re.MULTILINE)

    def upload_file(self, path, name):
        run_command(*SMB_CLIENT_COMMAND, f"put {path} {name}")

    def download_file(self, name, path):
        run_command(*SMB_CLIENT_COMMAND, f"get {name} {path}")

    def rename_file(self, name, new_name):
        run_command(*SMB_CLIENT_COMMAND, f"rename {name} {new_name}")

    def delete_file(self, name):
        run_command(*SMB_CLIENT_COMMAND, f"del {name}")

    def make_stream_command(self, name, size):
        return [*SMB_CLIENT_COMMAND, f"put - {name}"]


run_test(lambda: SambaGateway().check_operations())
