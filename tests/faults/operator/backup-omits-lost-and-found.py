"""No snapshot has the files that a recovery has named in /lost+found for a project, so shoal-backup-project
must fail while such a directory has entries. It must still save the project. With --control, the directories are empty.
"""
# Properties: seconds=30
import os
import subprocess

from harness import IS_CONTROL, LocalCluster, read_file, require, run_test, write_file
from harness.backup import get_latest_generation, run_backup, start_backup


def check_promise():
    cluster, problems = LocalCluster(3), []
    cluster.run_checked("project", "create", "/genomes")
    mount_point = cluster.mount_volume()
    for name in "lost+found", "lost+found.1":
        write_file(mount_point + "/genomes/sample", name.encode())
        os.mkdir(f"{mount_point}/{name}", 0o700)
        write_file(lost_path := f"{mount_point}/{name}/4711", b"result")
        if IS_CONTROL:
            os.unlink(lost_path)
        backup = start_backup(cluster, stderr=subprocess.PIPE, text=True)
        message = backup.communicate(timeout=120)[1]
        if (backup.returncode != 0, f"/{name}/4711" in message) != (not IS_CONTROL,) * 2:
            problems.append(f"with /{name}, the backup exited with {backup.returncode} and {message=}")
        if read_file(get_latest_generation() + "/sample") != name.encode():
            problems.append(f"with /{name}, the backup has not saved the project")
        if not IS_CONTROL:
            os.unlink(lost_path)
    require(run_backup(cluster) == 0, "the backup failed although /lost+found is empty")
    return problems


run_test(check_promise)
