"""shoal-backup-project must exit with 0 if it has saved the project and no recovery has left a file in /lost+found.

Trigger: the backup's credential has root squash, and /lost+found exists with mode 0700 and is empty, as after any
recovery whose entries were moved out. With --similar, the credential is a plain one, and a user's directory
/lost+found-sorted has a file. With --control, neither directory exists. A second run must report a new entry.
"""
# Properties: seconds=30 variant=similar
import os
import subprocess
import sys

from harness import IS_CONTROL, Cluster, read_file, require, run_test, write_file
from harness.backup import get_latest_generation, start_backup

IS_SIMILAR = "--similar" in sys.argv


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    mount_point = cluster.mount_volume()
    write_file(mount_point + "/genomes/sample", b"sample")
    cluster.issue_credential("backup", "client" if IS_SIMILAR else "root-squash-client")
    if not IS_CONTROL and IS_SIMILAR:
        write_file(mount_point + "/lost+found-sorted/4711", b"result")
    elif not IS_CONTROL:
        os.mkdir(mount_point + "/lost+found", 0o700)
    config = cluster.write_credential_config("backup")
    backup = start_backup(cluster, client_config=config, stderr=subprocess.PIPE, text=True)
    message = backup.communicate(timeout=120)[1]
    require(read_file(get_latest_generation() + "/sample") == b"sample", f"the project was not saved: {message}")
    if backup.returncode != 0:
        return f"the complete backup exited with {backup.returncode} and {message=}"

    os.makedirs(mount_point + "/lost+found", 0o700, exist_ok=True)
    os.mkdir(mount_point + "/lost+found/4711")
    backup = start_backup(cluster, client_config=config, stderr=subprocess.PIPE, text=True)
    message = backup.communicate(timeout=120)[1]
    if backup.returncode == 0 or "/lost+found/4711" not in message:
        return f"with an entry in /lost+found, the backup exited with {backup.returncode} and {message=}"


run_test(check_promise)
