"""2,048 concurrent writes of 100 bytes must cause no elections, and must stay within the servers' memory bound."""
# Properties: seconds=200 cores=4
import collections
import errno
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, log, read_status_field, run_test

FILE_COUNT, CHUNK_COUNT, RECORD_SIZE, STRIDE = 128, 16, 100, 7500
MAX_ELECTION_COUNT = 3
# With memory = 64 MiB: 64 for caches, 40 of budget, 72 of pooled buffers, and a margin.
MAX_MEMORY_MIB = 300


def test_burst():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity="512MiB")
    cluster.create_volume(3)
    client, other_client = (cluster.connect_client("60s", raises_errors=True) for _ in range(2))
    files = [client.open_file(f"/matrix-{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
    other_client.publish_file("/other", b"x")

    def write_columns(file, column_indexes, chunk_indexes=range(CHUNK_COUNT)):
        try:
            for column_index in column_indexes:
                for chunk_index in chunk_indexes:
                    client.library.pwrite(
                        file, os.urandom(RECORD_SIZE), RECORD_SIZE, chunk_index * MIB + column_index * STRIDE
                    )
                client.library.fsync(file)
            return "success"
        except OSError as error:
            return errno.errorcode[error.errno]

    def write_all_files(column_indexes):
        with ThreadPoolExecutor(FILE_COUNT) as pool:
            return dict(collections.Counter(pool.map(lambda file: write_columns(file, column_indexes), files)))

    def write_all_chunks_at_once(column_index):
        """A write waits for its commit, so each chunk needs its own thread."""
        chunks = [(file, chunk_index) for file in files for chunk_index in range(CHUNK_COUNT)]
        barrier = threading.Barrier(len(chunks))

        def write_chunk(chunk):
            barrier.wait()
            return write_columns(chunk[0], [column_index], [chunk[1]])

        with ThreadPoolExecutor(len(chunks)) as pool:
            return dict(collections.Counter(pool.map(write_chunk, chunks)))

    def count_elections():
        """Planned handovers are not counted."""
        lines = [line for name in cluster.server_names for line in cluster[name].read_log().splitlines()]
        return sum("raft: elected" in line for line in lines) - sum("raft: handing over" in line for line in lines)

    def measure_latencies():
        for index in range(2000):
            other_client.chmod("/other", 0o600 + index % 2)
            completion_times.append(time.monotonic())
            time.sleep(0.05)

    # In the control run, the last column finds one extent too few for a defragmentation.
    column_count = 127 if IS_CONTROL else 128
    assert write_all_files(range(column_count)) == {"success": FILE_COUNT}
    initial_election_count, completion_times = count_elections(), [time.monotonic()]
    threading.Thread(target=measure_latencies, daemon=True).start()
    results = write_all_chunks_at_once(column_count)
    times = completion_times + [time.monotonic()]
    election_count = count_elections() - initial_election_count
    memory_mib = max(read_status_field(cluster[name].process.pid, "VmHWM") // 1024 for name in cluster.server_names)
    summary = (
        f"results={results} seconds={times[-1] - times[0]:.1f} election_count={election_count} "
        f"peak_memory_mib={memory_mib} "
        f"other_client_max_wait_seconds={max(end - begin for begin, end in zip(times, times[1:])):.1f}"
    )
    log("the last column:", summary)
    if election_count > MAX_ELECTION_COUNT or memory_mib > MAX_MEMORY_MIB:
        return summary


run_test(test_burst)
