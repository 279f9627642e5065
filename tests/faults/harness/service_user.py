"""Mounts by a user other than root, through fusermount3."""
import os

from .files import write_file
from .processes import run_command

SERVICE_ID = 1  # fusermount3 needs an entry in /etc/passwd.
SERVICE_PREFIX = ["setpriv", f"--reuid={SERVICE_ID}", f"--regid={SERVICE_ID}", "--clear-groups"]


def add_service_mount(cluster, options):
    os.mknod("fuse", 0o20666, os.stat("/dev/fuse").st_rdev)
    os.chmod("fuse", 0o666)
    write_file(cluster.directory + "/fuse.conf", b"user_allow_other\n")
    run_command("mount", "--bind", "fuse", "/dev/fuse")
    run_command("mount", "--bind", "fuse.conf", "/etc/fuse.conf")
    os.mkdir("service")
    for path in "service", "client.pem":
        os.chown(path, SERVICE_ID, SERVICE_ID)
    return cluster.add_mount("service", options, prefix=SERVICE_PREFIX)
