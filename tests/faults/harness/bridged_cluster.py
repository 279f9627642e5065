"""A Cluster with one network namespace for each server and mount, so that any two can be partitioned."""
import subprocess

from .checks import require
from .cluster import Cluster
from .network import NetworkNamespace, format_set, set_drop_rules
from .processes import compile_program, run_command

# Configuration servers, storage servers, mounts, library clients.
HOST_NUMBER_BASES = dict(c=1, s=10, m=100, l=120)


def get_host_number(name):
    return HOST_NUMBER_BASES[name[0]] + int(name[1:])


def configure_device(device, host_number, prefix=()):
    commands = [
        "link set lo up",
        f"link set {device} address 02:00:00:00:00:{host_number:02x} addrgenmode none",
        f"address add 10.0.0.{host_number}/24 dev {device}",
        f"link set {device} up",
    ]
    # Permanent entries do not count towards the ARP table's limit, which all namespaces share.
    # A packet from a running server may already have created an entry.
    for number in range(1, 140):
        commands.append(f"neigh replace 10.0.0.{number} lladdr 02:00:00:00:00:{number:02x} dev {device} nud permanent")
    run_command(*prefix, "ip", "-batch", "-", input="\n".join(commands) + "\n")


class BridgedCluster(Cluster):
    """Mounts must have their default names, from which their addresses are derived."""

    def __init__(self, server_count, request_timeout="5m", capacity=None):
        super().__init__(request_timeout, memory="64MiB", capacity=capacity)
        self.namespaces = {}
        run_command("ip", "link", "add", "br0", "type", "bridge")
        configure_device("br0", 1)
        self.create_volume(server_count)

    def get_ip_address(self, name):
        return f"10.0.0.{get_host_number(name)}"

    def get_command_prefix(self, name):
        if name not in self.namespaces:
            namespace = self.namespaces[name] = NetworkNamespace()
            commands = (
                f"link add name v{name} type veth peer name eth0 netns {namespace.holder.pid}\n"
                f"link set v{name} addrgenmode none\nlink set v{name} master br0 up\n"
            )
            run_command("ip", "-batch", "-", input=commands)
            configure_device("eth0", get_host_number(name), namespace.prefix)
        return self.namespaces[name].prefix

    def set_partition(self, names, other_names):
        """Drops all packets between the two groups of servers and mounts, and ends any earlier partition."""
        first, second = (format_set(map(self.get_ip_address, group)) for group in (names, other_names))
        self.set_drop_rules(f"ip saddr {first} ip daddr {second}", f"ip saddr {second} ip daddr {first}")

    def drop_large_packets(self, source_name, destination_names):
        """Drops packets of over 1,000 bytes, as a wrong MTU does. Replaces any partition."""
        destinations = format_set(map(self.get_ip_address, destination_names))
        self.set_drop_rules(f"meta length > 1000 ip saddr {self.get_ip_address(source_name)} ip daddr {destinations}")

    def set_drop_rules(self, *conditions):
        set_drop_rules(*conditions, hook="forward", table="bridge faults")

    def add_delay(self, name, delay_ms):
        """Delays each packet to and from the server or mount `name`."""
        command = [compile_program("delay_link.cc"), f"a{name}", f"b{name}", str(delay_ms)]
        require(subprocess.Popen(command, stdout=subprocess.PIPE).stdout.readline(), "delay_link did not start")
        commands = [
            f"link add name d{name} type bridge",
            *(f"link set dev {prefix}{name} addrgenmode none" for prefix in "abd"),
            f"link set dev d{name} up",
            f"link set dev a{name} txqueuelen 20000 master d{name} up",
            f"link set dev b{name} txqueuelen 20000 master br0 up",
            f"link set dev v{name} master d{name}",
        ]
        run_command("ip", "-batch", "-", input="\n".join(commands) + "\n")
