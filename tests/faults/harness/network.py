"""Packet loss and slow links. Every rule and device is in a network namespace of the test."""
import ctypes
import re
import subprocess

from .checks import require
from .processes import run_command

CLONE_NEWNET = 0x40000000


def set_drop_rules(*conditions, hook="output", table="inet faults"):
    """Atomically replaces the rules of `table`: it then drops the packets that match one of the nft `conditions`."""
    rules = "".join(f"{condition} drop\n" for condition in conditions)
    chain = f"chain {hook} {{\ntype filter hook {hook} priority 0;\n{rules}}}"
    run_command("nft", "-f", "-", input=f"add table {table}\ndelete table {table}\ntable {table} {{\n{chain}\n}}\n")


def format_set(items):
    return "{ " + ", ".join(map(str, items)) + " }"


def list_local_ports(process_id):
    """Returns the local ports of the process's TCP connections."""
    lines = run_command("ss", "-tnpH").stdout.splitlines()
    return [line.split()[3].rsplit(":", 1)[1] for line in lines if f"pid={process_id}," in line]


class NetworkNamespace:
    """A new network namespace. A command that starts with `prefix` runs in it."""

    def __init__(self):
        self.holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.prefix = ["nsenter", "-n", "-t", str(self.holder.pid)]

    def move_calling_thread(self):
        with open(f"/proc/{self.holder.pid}/ns/net") as file:
            require(ctypes.CDLL(None).setns(file.fileno(), CLONE_NEWNET) == 0, "setns failed")


def create_client_namespace(link_rate):
    """Returns a NetworkNamespace that reaches the test's loopback addresses through a link of `link_rate`."""
    namespace = NetworkNamespace()
    run_command("ip", "link", "add", "servers", "type", "veth", "peer", "name", "client", "netns", namespace.holder.pid)
    script = (
        "ip address add 10.0.0.{1}/24 dev {0}; ip link set {0} up; echo 1 > /proc/sys/net/ipv4/conf/{0}/route_localnet"
    )
    run_command("sh", "-ec", script.format("servers", 1))
    for command in (
        script.format("client", 2),
        "ip route add 127.0.0.0/8 via 10.0.0.1",
        f"tc qdisc add dev client root tbf rate {link_rate} burst 256k latency 20ms",
    ):
        run_command(*namespace.prefix, "sh", "-ec", command)
    return namespace


def count_sent_bytes(prefix):
    """Returns the bytes sent from the result of create_client_namespace whose command prefix is `prefix`."""
    statistics = subprocess.check_output([*prefix, "tc", "-s", "qdisc", "show", "dev", "client"], text=True)
    return int(re.search(r"Sent (\d+) bytes", statistics)[1])
