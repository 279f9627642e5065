"""The removal of an empty directory through Samba must succeed, and keep the client's connection.

Trigger: the directory has the mode 0644, as after `chmod -R 644`. With --control, smbd preloads an empty library.
"""
# Properties: seconds=10
import os

import gateway
from harness import IS_CONTROL, LocalCluster, run_command, run_test
from harness.processes import USER_ID


def check_promise():
    directory = gateway.mount_gateway_volume(LocalCluster(3)) + "/runs"
    for path, mode in (directory, 0o755), (directory + "/empty", 0o644):
        os.mkdir(path, mode)
        os.chown(path, USER_ID, USER_ID)
    if IS_CONTROL:
        read_block = gateway.read_documented_block
        gateway.read_documented_block = lambda prefix: "" if prefix.startswith("#define") else read_block(prefix)
    gateway.start_samba(directory)
    result = run_command(*gateway.SMB_CLIENT_COMMAND, "rmdir empty", check=False)
    return os.path.exists(directory + "/empty") and f"the directory remains: {result.stdout.strip()}"


run_test(check_promise)
