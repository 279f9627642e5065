"""One of two sets is full. The other has space and is healthy, but answers a client after 0.7 s, on a slow link.

A create in a directory of the full set must use the other set (R2). After an idle period, the client resets
that set's round-trip time, takes it for unreachable after 0.5 s, which must not cause ENOSPC.
With --control, the client is idle for only 3 s.
"""
# Properties: seconds=90
import errno
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, BridgedCluster, Client, log, make_directory_on_set, require, run_test

LINK_DELAY_MS, ROUND_COUNT, IDLE_SECONDS = 400, 2, 3 if IS_CONTROL else 28


def run_client(config_path):
    """Publishes each path from stdin, and prints the result."""
    client = Client(config_path)
    print("connected", flush=True)
    for line in sys.stdin:
        print(client.publish_file(line.strip(), bytes(4096)), flush=True)


def fill_directory_set(client, directory):
    size = MIB
    for file in [client.open_file(f"{directory}/filler{index}", os.O_CREAT | os.O_RDWR) for index in range(100)]:
        if size >= 256 and client.library.write_range(file, os.urandom(size), 0) < 0:
            size //= 4
        client.library.close(file)


def check_promise():
    cluster = BridgedCluster(6, "60s", "32MiB")
    cluster.run_checked("rebalance", "pause")
    full_set_id = cluster.locate_path("/")["inode"]["set_id"]
    directory = make_directory_on_set(cluster, cluster.connect_client(), "directory", full_set_id)
    fill_directory_set(cluster.connect_client(), directory)
    command = [*cluster.get_command_prefix("l0"), sys.executable, __file__, "--client", cluster.client_config]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require(process.stdout.readline(), "the client did not connect")

    def publish_file(name):
        print(f"{directory}/{name}", file=process.stdin, flush=True)
        result = int(process.stdout.readline())
        log(f"{name=} {result=}")
        return result

    require(publish_file("fast") == 0, "a create failed on the fast link")
    require(cluster.locate_path(f"{directory}/fast")["inode"]["set_id"] != full_set_id, "the set is not full")
    cluster.add_delay("l0", LINK_DELAY_MS)
    for index in range(3):  # The client measures the round trip.
        result = publish_file(f"first{index}")
    require(result == 0, "creates keep failing on the slow link")
    failures = []
    for index in range(ROUND_COUNT):
        time.sleep(IDLE_SECONDS)
        if result := publish_file(f"idle{index}"):
            failures.append(errno.errorcode[-result])
    return failures and f"creates failed although the other set has space: {failures} in {ROUND_COUNT=}"


run_client(sys.argv[2]) if "--client" in sys.argv else run_test(check_promise)
