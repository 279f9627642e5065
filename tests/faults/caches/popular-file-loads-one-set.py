"""48 mounts read one file of 900 KiB. Once it is shared, its set must serve it only to the proxies."""
# Properties: seconds=20 timeout=400
import collections

from harness import LocalCluster, log, make_content, publish_files, read_file, run_test

SET_COUNT = 4
FILE_SIZE = 900 * 1024


def list_violations():
    cluster = LocalCluster(3 * SET_COUNT)
    publish_files(cluster.connect_client(), ["/reference"], size=FILE_SIZE)
    expected_content = make_content("/reference", FILE_SIZE)

    def read_on_new_mounts(mount_count):
        return all(read_file(cluster.mount_volume() + "/reference") == expected_content for _ in range(mount_count))

    is_correct = read_on_new_mounts(16)
    initial_counts = collections.Counter(cluster.get_counters()["request_counts"])
    if not is_correct or not read_on_new_mounts(32):
        return ["a mount read wrong content"]
    counts = collections.Counter(cluster.get_counters()["request_counts"]) - initial_counts
    log(dict(counts))
    read_count = counts["read_chunk"] + counts["read_blobs"]
    return [f"the file's set served {read_count} reads for 32 mounts"] if read_count > 4 * SET_COUNT else []


run_test(list_violations)
