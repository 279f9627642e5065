"""A dead client's lock expires in time after a failover, also if one connection to the new leader has no handshake.

Promise: the locks of a dead client last 15 to 19 s, and a failover adds up to 3 s (docs/guarantees.md).

Trigger: one host with a lock's holder and the set's leader fails. One peer has connected to each server and sends
nothing, as a TCP health check or a client that was paused after its connect does. The set has no other client until
one requests the lock 23 s later. With --control, there is no such connection.
"""
# Properties: seconds=35
import fcntl
import os
import socket
import time

from harness import IS_CONTROL, Cluster, log, run_test

IDLE_SECONDS, MAX_WAIT_SECONDS = 23, 5


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    mount, contender = cluster.add_mount(), cluster.connect_client()
    leader = cluster[cluster.get_leader()]
    fcntl.flock(os.open(mount.path + "/file", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    servers = [] if IS_CONTROL else cluster.list_nodes("server")
    connections = [socket.create_connection(("127.0.0.1", server.port)) for server in servers]
    mount.process.kill()
    leader.stop()
    time.sleep(IDLE_SECONDS)
    start_time = time.monotonic()
    file = contender.open_file("/file", os.O_RDWR)
    result = contender.library.lock_file(file, fcntl.F_WRLCK, MAX_WAIT_SECONDS * 1000)
    duration = time.monotonic() - start_time
    log(outcome := f"the lock gave {result} after {duration:.1f} s; {len(connections)=}")
    return (result != 0 or duration > MAX_WAIT_SECONDS) and outcome


run_test(check_promise)
