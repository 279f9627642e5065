"""Each server has 1,200 connections that sent one byte of a handshake, or nothing. A new mount must work.

In the second round, the servers have too few descriptors for them. With --control: no such connections.
"""
import os
import resource
import socket
import time

# Properties: seconds=15
from harness import IS_CONTROL, Cluster, log, require, run_test

HANDSHAKE_TIMEOUT_SECONDS = 30


def open_connections(cluster, count, content):
    connections = []
    for name in cluster.server_names:
        for _ in range(0 if IS_CONTROL else count):
            connections.append(socket.create_connection(("127.0.0.1", cluster[name].port)))
            connections[-1].sendall(content)
    return connections


def test_stalled_handshakes():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster("1m", "spin_duration=0s", spin_duration="0s")
    cluster.create_volume(3)
    for descriptor_limit, content in ((8192, b"\x16"), (1024, b"")):
        cluster.stop_nodes(*cluster.server_names)
        for name in cluster.server_names:
            cluster[name].prefix = ["prlimit", f"--nofile={descriptor_limit}"]
            cluster[name].start()
        os.mkdir(cluster.mount_volume(f"before{descriptor_limit}") + f"/before{descriptor_limit}")
        require(cluster.wait_until_healthy(), "the cluster is not healthy")
        start_time = time.monotonic()
        connections = open_connections(cluster, 1200, content)
        try:
            os.mkdir(cluster.mount_volume(f"after{descriptor_limit}") + f"/after{descriptor_limit}")
        except Exception as error:
            return f"no new mount works: descriptor_limit={descriptor_limit}: {error}"
        seconds = time.monotonic() - start_time
        log(f"descriptor_limit={descriptor_limit} connection_count={len(connections)} seconds={seconds:.1f}")
        if seconds >= HANDSHAKE_TIMEOUT_SECONDS:
            return f"a new mount waited for the handshakes to time out: descriptor_limit={descriptor_limit}"
        for connection in connections:
            connection.close()
    return None


run_test(test_stalled_handshakes)
