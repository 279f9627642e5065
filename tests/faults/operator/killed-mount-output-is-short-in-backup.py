"""`program > file` exits with 0 after its mount was killed. No later backup may give the short file as complete.

The first backup starts after the exit, and before the dead mount's lease has ended. The second one starts once the file
gives EIO. With --control, the first one waits for that too.
"""
# Properties: seconds=60
import os
import subprocess
import sys

from harness import IS_CONTROL, Cluster, log, require_timing, run_test
from harness.backup import get_latest_generation, run_backup
from harness.buffering import find_readable_size

BLOCK_SIZE, BLOCK_COUNT = 256 * 1024, 3
# The program sends the signal, so that it follows the last write at once.
PROGRAM = f"""
import os, sys
for _ in range({BLOCK_COUNT}):
    assert os.write(1, b"x" * {BLOCK_SIZE}) == {BLOCK_SIZE}
os.kill(int(sys.argv[1]), 9)
"""


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    mount, live_path = cluster.add_mount(), cluster.mount_volume() + "/genomes/output"
    command = ["sh", "-c", '"$0" -c "$1" $2 > "$3"', sys.executable, PROGRAM, str(mount.process_id)]
    subprocess.run([*command, mount.path + "/genomes/output"], check=True)
    if IS_CONTROL:
        find_readable_size(live_path)
    violations = []
    for name in "first", "second":
        exit_code = run_backup(cluster)
        size = os.path.getsize(get_latest_generation() + "/output") if exit_code == 0 else None
        log(message := f"the {name} backup exited with {exit_code} and has {size} of {BLOCK_SIZE * BLOCK_COUNT} bytes")
        if size not in (None, BLOCK_SIZE * BLOCK_COUNT):
            violations.append(message)
        require_timing(find_readable_size(live_path) is None, "the kill found no open tail")
    return violations


run_test(check_promise)
