"""A killed `shoal rm -r` may delay a conflicting rename for under 3 s. With --control, it is not killed."""
# Properties: seconds=25 cores=2
import subprocess
import time

from harness import (
    IS_CONTROL, SHOAL, Cluster, log, require, require_timing, require_within, run_shoal, run_test, write_file
)

ROUND_COUNT = 3


def check_delay():
    cluster = Cluster(request_timeout="90s")
    cluster.create_volume(9)
    client = cluster.connect_client()
    for index in range(9600):
        write_file(f"source/a/b/d{index % 12}/f{index}", b"x")

    def count_prepares():
        return cluster.get_counters()["request_counts"].get("prepare", 0)

    delays = []
    for index in range(ROUND_COUNT):
        run_shoal("cp", "--config", "client.toml", "source", f"shoal:/tree{index}")
        prepare_count = count_prepares()
        process = subprocess.Popen([SHOAL, "rm", "-r", "--quiet", "--config", "client.toml", f"shoal:/tree{index}"])
        require_within(lambda: count_prepares() > prepare_count + 6000, 60, "the first removals")
        require_timing(process.poll() is None, "the removal has finished")
        if not IS_CONTROL:
            process.kill()
        start_time = time.monotonic()
        require(client.rename(f"/tree{index}/a/b", f"/kept{index}", 0) == 0, "the rename failed")
        delays.append(round(time.monotonic() - start_time, 2))
        process.wait()
    log(f"delays={delays}")
    # The sweep for abandoned transactions takes 3 s in every round, unlike a stall of the host.
    return sorted(delays)[ROUND_COUNT // 2] >= 3 and f"the renames took {delays} s"


run_test(check_delay)
