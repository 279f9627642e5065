"""A snapshot that follows the exit of a killed mount's job must not give its short output, also after a rerun.

With --control, the job is not run again.
"""
# Properties: seconds=30
import subprocess
import sys

from harness import IS_CONTROL, Cluster, log, require_timing, run_test, write_file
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
    cluster.run_checked("snapshot", "create", "/genomes", "after-exit")
    require_timing(find_readable_size(live_path) is None, "the kill found no open tail")
    if not IS_CONTROL:
        write_file(live_path, b"x" * BLOCK_SIZE * BLOCK_COUNT)
    size = find_readable_size(cluster.mount_volume(options="project=/genomes,snapshot=after-exit") + "/output")
    log(message := f"the snapshot gives {size} of {BLOCK_SIZE * BLOCK_COUNT} bytes")
    return size not in (None, BLOCK_SIZE * BLOCK_COUNT) and message


run_test(check_promise)
