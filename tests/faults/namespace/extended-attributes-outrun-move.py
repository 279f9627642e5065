"""A job rewrites large extended attributes in moving slots. The move must finish. With --control it writes content."""
# Properties: seconds=70
import itertools
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, intercept_link, log, make_directory_on_set, run_test, start_thread

THREAD_COUNT = 4
FILE_COUNT = 64
VALUE = os.urandom(48 * 1024)


def check_promise():
    cluster = LocalCluster(6, memory="64MiB", capacity="256MiB", replacement_delay="10m")
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    # The link's speed is scaled down with the job's rate.
    link = intercept_link(cluster, source_id, destination_id)
    link.bytes_per_second = 4 * MIB
    client, results = cluster.connect_client(), []
    directory = make_directory_on_set(cluster, client, "directory", source_id)
    paths = [f"{directory}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        assert client.publish_file(path) == 0

    def rewrite_files(own_paths):
        for path in itertools.cycle(own_paths):
            value = os.urandom(8) + VALUE
            results.append(
                client.write_file(path, value) if IS_CONTROL else client.setxattr(path, "user.a", value, len(value), 0)
            )
            time.sleep(0.02)

    for index in range(THREAD_COUNT):
        start_thread(rewrite_files, paths[index::THREAD_COUNT])
    time.sleep(2)
    cluster.run_checked("drain-set", source_id)
    is_balanced = cluster.wait_for_balance(60)
    log(f"balanced={is_balanced} call_count={len(results)} results={set(results)} sent={link.byte_count // MIB} MiB")
    if not is_balanced:
        cluster.run_admin("status")
        return f"a move of 3 MiB has sent {link.byte_count // MIB} MiB in 60 s, and does not finish"


run_test(check_promise)
