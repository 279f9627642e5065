"""A cluster whose servers the test configures, starts and stops one by one."""
import contextlib
import glob
import os
import shutil
import signal
import subprocess

from .checks import MIB, TEST_DIRECTORY, require, require_timing, require_within
from .files import create_disk, read_file, write_settings
from .network import set_drop_rules
from .processes import SHOAL, run_shoal
from .volume import Volume


class Node:
    """One server. `kind` is its subcommand. A change of `settings`, `prefix` or `port` applies at the next start.

    Its group id equals its port, so that packet filters can match its connections.
    """

    def __init__(self, cluster, name, kind, settings):
        self.cluster, self.name, self.kind, self.settings = cluster, name, kind, settings
        self.port, self.prefix, self.process = cluster.allocate_port(), [], None
        self.data_directory = f"{cluster.disks.get(name, cluster.directory)}/{name}"
        self.log_path = f"{cluster.directory}/{name}.log"

    @property
    def address(self):
        return f"{self.cluster.get_ip_address(self.name)}:{self.port}"

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        settings = dict(listen=self.address, config_servers=self.cluster.config_addresses)
        settings.update(data_directory=self.data_directory, credential=self.cluster.directory + "/server.pem")
        path = write_settings(f"{self.cluster.directory}/{self.name}.toml", settings | self.settings)
        command = [*self.cluster.get_command_prefix(self.name), *self.prefix, SHOAL, self.kind, "--config", path]
        with open(self.log_path, "a") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output, group=self.port)

    def stop(self, signal_number=signal.SIGKILL):
        """Returns the exit code, or None if the node was not started."""
        if self.process is None:
            return None
        process, self.process = self.process, None
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        return process.wait(60)

    def erase_disk(self):
        self.stop()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def copy_data_directory(self):
        """Creates DIRECTORY.copy. The node is paused meanwhile, because it renames and removes files at any time."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)
        shutil.copytree(self.data_directory, self.data_directory + ".copy")
        self.process.send_signal(signal.SIGCONT)

    def read_segments(self):
        """Returns the content of each segment file. Omits those that the running node frees meanwhile."""
        contents = []
        for path in glob.glob(self.data_directory + "/segments/*"):
            with contextlib.suppress(FileNotFoundError):
                contents.append(read_file(path))
        return contents

    def read_log(self):
        return read_file(self.log_path).decode(errors="replace")


def block_connections(pairs):
    """Drops the connections that each (source, destination) pair of nodes identifies, in place of any earlier rules."""
    set_drop_rules(*(f"meta skgid {source.port} tcp dport {destination.port}" for source, destination in pairs))


class Cluster(Volume):
    """cluster[NAME] is a Node: cN is a configuration server, and sN a storage server.

    `server_settings` apply to the storage servers. With capacity=None, each uses its whole file system.
    """

    def __init__(self, request_timeout="10s", mount_options="rw", **server_settings):
        super().__init__(TEST_DIRECTORY, mount_options)
        self.request_timeout = request_timeout
        self.server_settings = dict(memory="32MiB", capacity="1GiB") | server_settings
        self.store_settings = dict(memory="32MiB", replacement_delay="10m")
        self.nodes, self.disks, self.config_addresses, self.last_port = {}, {}, [], 7100
        run_shoal("credentials", "create-authority", self.directory + "/authority.pem")
        for role in ("server", "administrator", "client"):
            self.issue_credential(role, role)

    def __getitem__(self, name):
        return self.nodes[name]

    @property
    def server_names(self):
        return [node.name for node in self.list_nodes("server")]

    def get_ip_address(self, name):
        return "127.0.0.1"

    def allocate_port(self):
        self.last_port += 1
        return self.last_port

    def issue_credential(self, name, role, *options):
        arguments = ["--authority", "authority.pem", "--role", role, *options, f"{name}.pem"]
        run_shoal("credentials", "issue", *arguments, cwd=self.directory)

    def write_credential_config(self, name):
        """Writes the settings of a client with the credential `name`, and returns their path."""
        addresses = [node.address for node in self.list_nodes("server")]
        settings = dict(servers=addresses, credential=f"{name}.pem", request_timeout=self.request_timeout)
        return write_settings(f"{self.directory}/{name}.toml", settings)

    def write_client_settings(self):
        """Writes the nodes' current addresses to client.toml and admin.toml."""
        addresses = [node.address for node in self.list_nodes("server")]
        settings = dict(config_servers=self.config_addresses, servers=addresses, credential="administrator.pem")
        write_settings(self.admin_config, settings)
        self.write_credential_config("client")

    def create_disk(self, name, size_mib, parent=TEST_DIRECTORY, file_system="ext4"):
        """Gives the future node `name` a file system of its own."""
        self.disks[name] = create_disk(f"{parent}/disk-{name}", size_mib, file_system)

    def get_free_mib(self, name):
        status = os.statvfs(self.disks[name])
        return status.f_bavail * status.f_frsize // MIB

    def list_nodes(self, kind):
        return [node for node in self.nodes.values() if node.kind == kind]

    def list_store_members(self):
        return [node for node in self.list_nodes("config-server") if node.address in self.config_addresses]

    def create_node(self, kind, **overrides):
        name = f"{kind[0]}{len(self.list_nodes(kind)) + 1}"
        if kind == "server":
            settings = dict(self.server_settings, name=name, failure_domain=name)
        else:
            settings = self.store_settings
        self.nodes[name] = Node(self, name, kind, settings | overrides)
        return self.nodes[name]

    def start_store(self):
        nodes = [self.create_node("config-server") for _ in range(3)]
        self.config_addresses = [node.address for node in nodes]
        for node in nodes:
            node.start()

    def start_servers(self, count, get_prefix=lambda node: [], **settings):
        """Starts new storage servers, waits until they have registered, and returns their names."""
        nodes = [self.create_node("server", **settings) for _ in range(count)]
        for node in nodes:
            node.prefix = get_prefix(node)
            node.start()
        self.write_client_settings()
        names = [node.name for node in nodes]
        require_within(lambda: set(names) <= self.list_live_servers(), 60, f"registration of {names}")
        return names

    def list_live_servers(self):
        return {server["name"] for server in self.get_status().get("servers", []) if server["alive"]}

    def run_with_paused_spares(self, spares, *arguments):
        """As run_checked, for a command that needs the nodes `spares` before their last heartbeats expire."""
        result = self.run_admin(*arguments, is_quiet=True)
        if result.returncode != 0:
            require_timing({node.name for node in spares} <= self.list_live_servers(), "a paused spare counts as dead")
        require(result.returncode == 0, f"shoal {arguments} exited with {result.returncode}: {result.stderr}")

    def create_volume(self, server_count, spare_count=0, **start_options):
        self.start_store()
        self.start_servers(server_count, **start_options)
        self.run_checked("create-volume", "--spares", spare_count)
        require(self.wait_until_healthy(), "the new volume is not healthy")

    def stop_nodes(self, *names):
        """Kills all the nodes before it waits for any of them."""
        for name in names:
            if self[name].is_running():
                self[name].process.kill()
        for name in names:
            self[name].stop()

    def restart_exited_nodes(self):
        """Restarts the nodes that exited by themselves, as the systemd unit does. Returns their exit codes by name."""
        nodes = [node for node in self.nodes.values() if node.process and not node.is_running()]
        exit_codes = {node.name: node.process.returncode for node in nodes}
        for node in nodes:
            node.start()
        return exit_codes

    def revive_set(self, set_id, survivor, lost_members):
        """Erases the nodes `lost_members`, restarts them and `survivor`, and orders the revival."""
        survivor.stop(signal.SIGTERM)
        for node in lost_members:
            node.erase_disk()
        for node in (survivor, *lost_members):
            node.start()
        arguments = ["revive-set", set_id, "--accept-data-loss"]
        require_within(lambda: self.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")

    def restart_store_empty(self):
        """Steps 1 and 2 of the restore procedure in docs/recovery.md."""
        for node in self.list_nodes("config-server"):
            node.erase_disk()
        for node in self.list_store_members():
            node.start()
        require_within(lambda: self.get_status().get("health") == "no_volume", 40, "formation of the empty store")
