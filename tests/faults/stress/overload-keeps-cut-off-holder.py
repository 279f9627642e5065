"""A holder that is cut off from an overloaded set must not block other clients for as long as the overload lasts.

Promise: V3: a cut-off client delays the use of its writable pages by 12 s (fenced after 11 to 14 s).

Trigger: a mount has stored to a mapped chunk on set 2, and is cut off from that set. 20 library sessions keep writing
to it through a rate-limited queue of 3 s, while another client reads the page. The queue ends long after the fence was
due, so the read must then end at once. With --control, the rate is not limited.
"""
# Properties: seconds=45
import concurrent.futures
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, format_set, log, make_directory_on_set, require, require_timing
from harness import run_command, run_test, set_drop_rules, start_thread, wait_until
from harness.queues import create_queues, set_queue_rates
from split_file import create_split_file

SESSION_COUNT, WRITE_SIZE, QUEUE_SECONDS = 20, 4000, 3
OVERLOAD_SECONDS, MAX_DELAY_SECONDS = 22, 7
MAPPER = (
    "import mmap, os, sys; mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 1, offset=1 << 20);"
    " mapping[0] = 1; print(flush=True); input()"
)


def repeat_writes(library, file):
    while True:
        time.sleep(0.01)
        library.write_range(file, bytes(WRITE_SIZE), 0)


def is_overloaded(cluster):
    return "is overloaded" in cluster.run_admin("status", is_quiet=True).stdout


def count_handovers(servers):
    return sum(server.read_log().count("handing over") for server in servers)


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split())
    cluster = Cluster("5m")
    cluster.create_volume(6)
    servers = [cluster[name] for name in cluster.list_members(2)]
    create_queues(servers)
    holder = cluster.add_mount(options="allow_other")  # Only such a mount has its own group_id.
    reader, *clients = [cluster.connect_client() for _ in range(SESSION_COUNT + 1)]
    library, directory = reader.library, make_directory_on_set(cluster, clients[0], "load", 2)
    files = [client.open_file(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT) for index, client in enumerate(clients)]
    path = create_split_file(cluster, clients[0], holder.path)
    reader_file = reader.open_file(path, os.O_RDONLY)
    command = [sys.executable, "-c", MAPPER, holder.path + path]
    mapper = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    require(mapper.stdout.readline(), f"the holder did not change {path}")
    set_drop_rules(f"meta skgid {holder.group_id} tcp dport {format_set(server.port for server in servers)}")

    set_queue_rates(1e9 if IS_CONTROL else SESSION_COUNT * WRITE_SIZE / QUEUE_SECONDS)
    for file in files:
        start_thread(repeat_writes, library, file)
    require_timing(IS_CONTROL or wait_until(lambda: is_overloaded(cluster), 30), "set 2 did not become overloaded")
    start_time, handover_count = time.monotonic(), count_handovers(servers)
    # It includes a byte on set 1, so that the recall does not wait for the queue.
    read = concurrent.futures.ThreadPoolExecutor(1).submit(library.read_range, reader_file, 2, MIB - 1)
    concurrent.futures.wait([read], OVERLOAD_SECONDS)
    set_queue_rates(1e9)
    if concurrent.futures.wait([read], MAX_DELAY_SECONDS).not_done:
        return f"another client's read did not end {MAX_DELAY_SECONDS} s after an overload of {OVERLOAD_SECONDS} s"
    log(f"another client's read gave {read.result()} after {time.monotonic() - start_time:.0f} s")
    require_timing(read.result() != b"\0\1", "the holder saved its store before the partition")
    require_timing(count_handovers(servers) == handover_count, "set 2 changed its leader, which hides the queue")
    return read.result() != bytes(2) and f"another client's read gave {read.result()}"


run_test(check_promise)
