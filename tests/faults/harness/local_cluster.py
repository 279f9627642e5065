"""A cluster that `shoal cluster up` starts."""
import contextlib
import glob

from .checks import TEST_DIRECTORY
from .files import read_file
from .processes import run_shoal
from .volume import Volume


class LocalCluster(Volume):
    def __init__(self, server_count, name="cluster", mount_options="rw", memory="64MiB", **settings):
        """Starts the cluster. Each of `settings` is an option of `shoal cluster up`."""
        super().__init__(f"{TEST_DIRECTORY}/{name}", mount_options)
        options = [f"--{key.replace('_', '-')}={value}" for key, value in settings.items()]
        run_shoal("cluster", "up", self.directory, "--servers", server_count, "--memory", memory, *options)

    def add_servers(self, server_count):
        run_shoal("cluster", "grow", self.directory, "--servers", server_count)

    def get_pid(self, name):
        return self.list_server_pids()[name]

    def list_server_pids(self):
        """Returns the process ids of the running servers, by name."""
        pids = {}
        for path in glob.glob(f"{self.directory}/*/*/pid"):
            with contextlib.suppress(OSError, ValueError):
                pid = int(read_file(path))
                if self.directory.encode() in read_file(f"/proc/{pid}/cmdline"):
                    pids[path.split("/")[-2]] = pid
        return pids

    def count_elections(self):
        return sum(read_file(path).count(b"raft: elected") for path in glob.glob(f"{self.directory}/servers/*/log"))
