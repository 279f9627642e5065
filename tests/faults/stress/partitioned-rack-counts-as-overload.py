"""A holder that is cut off from one idle, healthy set must block other clients' reads for only about 12 s.

Promise: V3: a cut-off client delays the use of its buffered writes or writable pages by 12 s (fenced after 11 to 14 s).

Trigger: the link from a rack of 11 mounts to set 2 drops large packets, as a wrong MTU does. Their TLS handshakes
stall, so set 2 reports is_contended although it answers others at once, and the holder is never fenced.
With --buffered, the holder has a write lease. With --control, the fault affects only the holder's host.
"""
# Properties: seconds=45 variant=buffered
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, BridgedCluster, format_set, log, make_directory_on_set, publish_files, require
from harness import require_timing, run_test, write_file

IS_BUFFERED = "--buffered" in sys.argv
NEIGHBOR_COUNT, FILE_SIZE, MAX_PACKET_SIZE, MAX_DELAY_SECONDS = 10, 12 * MIB, 300, 25
MAPPER = (
    "import mmap, os, sys; mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0);"
    " mapping[:] = b'z' * len(mapping); print(flush=True); input()"
)
WRITER = """
import sys, time
with open(sys.argv[1], "wb", buffering=0) as file:
    for index in range(1500):
        file.write(b"a" * (1 << 18))
        if index == 10:
            print(flush=True)
        time.sleep(0.05)
"""
NEIGHBOR = 'for i in $(seq 200); do head -c 8000 /dev/zero > "$0"; sleep 1; done'


def check_promise():
    cluster = BridgedCluster(6)
    holder_root = cluster.mount_volume(options="write_behind" if IS_BUFFERED else None)
    client = cluster.connect_client("30s")
    path = make_directory_on_set(cluster, client, "held", 1) + "/file"
    other_directory = make_directory_on_set(cluster, client, "other", 2)
    if not IS_BUFFERED:
        write_file(holder_root + path, bytes(FILE_SIZE))
    for index in range(NEIGHBOR_COUNT):
        output_path = f"{cluster.mount_volume()}{other_directory}/{index}"
        subprocess.Popen(["sh", "-c", NEIGHBOR, output_path], stderr=subprocess.DEVNULL)
    hosts = format_set(cluster.get_ip_address(mount.name) for mount in cluster.mounts[: 1 if IS_CONTROL else None])
    servers = format_set(map(cluster.get_ip_address, cluster.list_members(2)))
    time.sleep(4)
    command = [sys.executable, "-c", WRITER if IS_BUFFERED else MAPPER, holder_root + path]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    require(holder.stdout.readline(), f"the holder did not change {path}")
    cluster.set_drop_rules(f"meta length > {MAX_PACKET_SIZE} ip saddr {hosts} ip daddr {servers}")
    time.sleep(3)

    start_time = time.monotonic()
    result = client.read_file(path, FILE_SIZE)
    delay = time.monotonic() - start_time
    require_timing(delay > 4, "the holder had no unsaved change for set 2")
    publish_files(client, [other_directory + "/probe"])
    probe_seconds = time.monotonic() - start_time - delay
    outcome = (
        f"another client's read gave {result if isinstance(result, int) else 'content'} after {delay:.0f} s; "
        f"its publish on set 2 took {probe_seconds:.2f} s; health={cluster.get_status()['health']}"
    )
    log(outcome)
    return delay > MAX_DELAY_SECONDS and outcome


run_test(check_promise)
