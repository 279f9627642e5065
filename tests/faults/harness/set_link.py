"""Delays, limits or cuts the connections that one replica set opens to another."""
import contextlib
import os
import signal
import socket
import subprocess
import threading
import time

from .checks import require_within
from .processes import start_thread

SOURCE_GID = 4242


class Link:
    """A TCP proxy for the connections that processes with `source_gid` open to `addresses`."""

    def __init__(self, addresses, source_gid=SOURCE_GID):
        self.delay_s, self.bytes_per_second, self.byte_count = 0, float("inf"), 0
        self.is_up, rules = threading.Event(), ""
        self.is_up.set()
        for host, port in (address.split(":") for address in addresses):
            listener = socket.create_server((host, 0))
            rules += f"meta skgid {source_gid} tcp dport {port} dnat to {host}:{listener.getsockname()[1]}\n"
            start_thread(self.accept_connections, listener, (host, int(port)))
        script = f"table ip link {{\nchain output {{\ntype nat hook output priority -100\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def accept_connections(self, listener, address):
        while True:
            inbound, outbound = listener.accept()[0], socket.create_connection(address)
            start_thread(self.forward_bytes, inbound, outbound)
            start_thread(self.forward_bytes, outbound, inbound)

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while content := source.recv(1 << 20):
                time.sleep(self.delay_s + len(content) / self.bytes_per_second)
                self.byte_count += len(content)
                if not self.is_up.is_set():
                    break
                destination.sendall(content)
        self.is_up.wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def restart_with_gid(cluster, name):
    pid = cluster.get_pid(name)
    command = open(f"/proc/{pid}/cmdline").read().split("\0")[:-1]
    os.kill(pid, signal.SIGTERM)
    require_within(lambda: not os.path.exists(f"/proc/{pid}"), 60, f"exit of {name}")
    subprocess.Popen(command, group=SOURCE_GID, stderr=subprocess.DEVNULL)
    time.sleep(1.5)


def intercept_link(cluster, source_id, destination_id):
    link = Link([item["address"] for item in cluster.get_status()["servers"] if item["set_id"] == destination_id])
    for name in cluster.get_sets()[source_id]["servers"]:
        restart_with_gid(cluster, name)
    return link
