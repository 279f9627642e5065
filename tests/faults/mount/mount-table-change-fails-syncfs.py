"""syncfs must succeed if no write was lost, also on a mount that has the option sync and uses the barrier.

Trigger: a file was open with O_RDWR, and then an unrelated file system is mounted on the host.
An ordinary user mounts the volume. With --root, root does, with the option sync_barrier.
With --unmounted, the trigger is a lazy unmount of root's mount. With --control, the mount table does not change.
"""
# Properties: seconds=10 variant=root,unmounted
import os
import sys
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, log, read_file, require, run_command, run_test
from harness.service_user import add_service_mount

IS_UNMOUNTED = "--unmounted" in sys.argv
CALL_COUNT = 1 if IS_UNMOUNTED else 3


def check_promise():
    cluster = Cluster("10s")
    cluster.create_volume(3)
    options = "allow_other,sync"
    if IS_UNMOUNTED or "--root" in sys.argv:
        mount = cluster.add_mount(options=options + ",sync_barrier")
    else:
        mount = add_service_mount(cluster, options)
    os.mkdir(unrelated_path := TEST_DIRECTORY + "/unrelated")
    trigger = ["umount", "-l", mount.path] if IS_UNMOUNTED else ["mount", "-t", "tmpfs", "tmpfs", unrelated_path]
    os.chdir(mount.path)
    errors = []
    for index in range(CALL_COUNT):
        with open(path := f"file{index}", "w+b") as file:
            file.write(b"content")
        if not IS_CONTROL:
            run_command(*trigger)
        time.sleep(2)  # SyncBarrier checks needs_close at least once a second.
        result = run_command("sync", "-f", ".", check=False)
        log(f"sync -f: exit_code={result.returncode} {result.stderr.strip()}")
        errors += [result.stderr.strip()] * (result.returncode != 0)
        require(read_file(path) == b"content", f"{path} has lost its content")
    return errors and f"{len(errors)} of {CALL_COUNT} calls of syncfs failed without a lost write: {errors[0]}"


run_test(check_promise)
