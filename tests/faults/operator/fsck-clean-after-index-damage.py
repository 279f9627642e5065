"""fsck --scrub meets a flipped bit in a follower's index. With --control, no bit is flipped."""
# Properties: seconds=20
import glob
import os
import signal
import time

from harness import IS_CONTROL, Cluster, flip_bit, make_content, require, require_timing, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    for index in range(1500):
        require(client.publish_file(f"/{index}", make_content(str(index), 100)) == 0, "publish failed")
    replica_set = cluster.get_set(1)
    node = cluster[next(name for name in replica_set["servers"] if name != replica_set["leader"])]
    node.stop(signal.SIGTERM)  # Flushes the index to a table file.
    node.start()
    time.sleep(4)
    cluster.run_checked("fsck", "--require-all-replicas")
    path = max(glob.glob(node.data_directory + "/**/*.sst", recursive=True), key=os.path.getsize)
    if not IS_CONTROL:
        flip_bit(path, os.path.getsize(path) // 3)
    require(node.is_running(), "the follower stopped before fsck")
    result = cluster.run_admin("fsck", "--scrub")
    has_found_damage = "checksum mismatch" in node.read_log()
    require_timing(has_found_damage or IS_CONTROL, "the scrub did not read the damaged block")
    if has_found_damage and "Clean:" in result.stdout:
        return (
            f"fsck --scrub found the damaged index of {node.name}, which stopped, and reported Clean:"
            f" exit_code={result.returncode}"
        )


run_test(check_promise)
