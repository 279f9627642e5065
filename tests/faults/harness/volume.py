"""What clients and administrators do with a cluster, however its servers were started."""
import collections
import errno
import json
import os
import subprocess

import tomllib

from .checks import MIB, SetupError, log, require, require_within, wait_until
from .client import Client
from .files import make_content, read_file, write_settings
from .mount import Mount
from .processes import run_shoal

MOUNT_GROUP_ID_BASE = 61000


class Volume:
    """The base of Cluster and LocalCluster. `directory` holds client.toml and admin.toml."""

    def __init__(self, directory, mount_options):
        self.directory, self.mount_options, self.mounts = directory, mount_options, []
        self.client_config, self.admin_config = directory + "/client.toml", directory + "/admin.toml"

    def run_admin(self, *arguments, timeout=170, is_quiet=False):
        """Runs `shoal` as the administrator. The result's exit code is 124 after `timeout` seconds."""
        environment = dict(os.environ, SHOAL_ADMIN_CONFIG=self.admin_config)
        try:
            result = run_shoal(*arguments, check=False, timeout=timeout, env=environment, cwd=self.directory)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "", f"no exit within timeout={timeout} s")
        if not is_quiet:
            log("shoal", *arguments, f"-> exit {result.returncode}\n" + (result.stdout + result.stderr).strip()[-2500:])
        return result

    def run_checked(self, *arguments):
        result = self.run_admin(*arguments, is_quiet=True)
        require(result.returncode == 0, f"shoal {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def get_status(self):
        return json.loads(self.run_admin("status", "--json", is_quiet=True).stdout or "{}")

    def get_counters(self, *options):
        return json.loads(self.run_admin("counters", "--json", *options, is_quiet=True).stdout or "{}")

    def get_sets(self):
        return {item["id"]: item for item in self.get_status().get("replica_sets", [])}

    def get_set(self, set_id):
        return self.get_sets().get(set_id)

    def list_members(self, set_id=1):
        """Returns the names of the set's members, with the leader first."""
        replica_set = self.get_set(set_id)
        return sorted(replica_set["servers"], key=lambda name: name != replica_set["leader"])

    def describe_sets(self):
        return "; ".join(
            f"set {set_id}: {item['slot_count']} of {item['target_slot_count']} slots, "
            f"{item['stored_bytes'] / MIB:.1f} MiB"
            for set_id, item in self.get_sets().items()
        )

    def get_leader(self, set_id=1):
        """Returns the leader's name, or None after 30 s. Asks the servers, because the store's view may be older."""

        def find_leader():
            servers = self.get_counters("--request-timeout", "2s").get("servers", [])
            return next((item["name"] for item in servers if item.get("set_id") == set_id and item.get("leader")), None)

        return wait_until(find_leader, 30)

    def locate_path(self, path):
        return json.loads(self.run_checked("locate", path, "--json").stdout)

    def wait_until_healthy(self, timeout=60):
        return wait_until(lambda: self.get_status().get("health") == "healthy", timeout, 0.2)

    def wait_for_move_start(self):
        """Returns once the source of a move has exported bytes."""

        def has_exported():
            return any(server.get("exported_bytes") for server in self.get_counters()["servers"])

        require_within(has_exported, 60, "the start of the move")

    def wait_for_balance(self, timeout):
        return self.run_admin("rebalance", "wait", "--timeout", f"{timeout}s", is_quiet=True).returncode == 0

    def write_client_config(self, request_timeout, path=None):
        """Writes a copy of client.toml with `request_timeout`, and returns its path."""
        settings = dict(tomllib.loads(read_file(self.client_config).decode()), request_timeout=request_timeout)
        return write_settings(path or f"{self.directory}/client-{request_timeout}.toml", settings)

    def connect_client(self, request_timeout=None, raises_errors=False):
        return Client(
            self.write_client_config(request_timeout) if request_timeout else self.client_config, raises_errors
        )

    def get_command_prefix(self, name):
        """Returns the words that precede the command line of the server or mount `name`."""
        return []

    def add_mount(self, name=None, options=None, config=None, prefix=()):
        """Returns a new Mount. The default names are m0, m1 and so on."""
        name, group_id = name or f"m{len(self.mounts)}", MOUNT_GROUP_ID_BASE + len(self.mounts)
        prefix = [*self.get_command_prefix(name), *prefix]
        self.mounts.append(Mount(name, config or self.client_config, options or self.mount_options, prefix, group_id))
        return self.mounts[-1]

    def mount_volume(self, *arguments, **options):
        """Calls add_mount, and returns the mount point."""
        return self.add_mount(*arguments, **options).path

    def get_mount(self, name_or_path):
        return next(mount for mount in self.mounts if name_or_path in (mount.name, mount.path))


def publish_files(client, paths, size=4096):
    for path in paths:
        result = client.publish_file(path, make_content(path, size))
        require(result == 0, f"shoal_publish of {path} returned {result}")


def count_read_results(cluster, paths, size=4096):
    """Reads the files of publish_files with a new client. Stops at the first timeout."""
    client, counts = cluster.connect_client(), collections.Counter()
    for path in paths:
        content = client.read_file(path, size + 1)
        if isinstance(content, int):
            counts[errno.errorcode[-content]] += 1
        else:
            counts["intact" if content == make_content(path, size) else "wrong content"] += 1
        if counts["ETIMEDOUT"]:
            break
    return dict(counts)


def make_directory_on_set(cluster, client, prefix, set_id):
    """Creates directories whose names start with `prefix` until one is on the set, and returns its path."""
    for path in (f"/{prefix}{index}" for index in range(100)):
        require(client.mkdir(path, 0o755) == 0, f"shoal_mkdir of {path} failed")
        if cluster.locate_path(path)["inode"]["set_id"] == set_id:
            return path
    raise SetupError(f"no directory was placed on set_id={set_id}")
