"""One `shoal mount` process."""
import contextlib
import glob
import os
import subprocess

from .checks import TEST_DIRECTORY, require, wait_until
from .files import read_file
from .network import format_set, list_local_ports, set_drop_rules
from .processes import SHOAL, list_children


def _find_serving_process(process_id):
    """Skips the parents of a mount in its own PID namespace, which have no event loop."""
    for path in glob.glob(f"/proc/{process_id}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).startswith("anon_inode:[event"):
                return process_id
    return _find_serving_process(list_children(process_id)[-1])


def list_watchdogs(process_id):
    """Returns the watchdogs among the descendants of `process_id`."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if b"watchdog" in read_file(f"/proc/{process_id}/comm"):
            return [process_id]
    return [watchdog_id for child_id in list_children(process_id) for watchdog_id in list_watchdogs(child_id)]


class Mount:
    """Only a mount with allow_other can be partitioned, because the rules match a group id that is not the test's."""

    def __init__(self, name, config_path, options, prefix, group_id):
        self.name, self.path, self.group_id = name, f"{TEST_DIRECTORY}/{name}", group_id
        self.filter_table = f"inet mount{group_id}"
        os.makedirs(self.path, exist_ok=True)
        if "unshare" not in prefix:  # The test's PID namespace has every caller, as a host's does.
            options += ",visible_callers"
        command = [*prefix, SHOAL, "mount", "-f", "--config", config_path, "-o", options, self.path]
        with open(self.path + ".log", "a") as output:
            group = group_id if "allow_other" in options else None
            self.process = subprocess.Popen(command, stdout=output, stderr=output, group=group)
        is_mounted = wait_until(lambda: f" {self.path} ".encode() in read_file("/proc/self/mounts"), 30, 0.05)
        require(is_mounted, f"{self.path} is not mounted after 30 s: {self.read_log()}")
        self.process_id = _find_serving_process(self.process.pid) if "unshare" in prefix else self.process.pid

    def read_log(self):
        return read_file(self.path + ".log").decode(errors="replace")

    def drop_replies(self):
        set_drop_rules(f"tcp dport {format_set(list_local_ports(self.process_id))}", table=self.filter_table)

    def start_partition(self):
        # A closed socket has no group id but still retransmits, so the ports of the connections are blocked too.
        ports = format_set([1, *list_local_ports(self.process_id)])
        set_drop_rules(
            f"meta skgid {self.group_id}", f"tcp sport {ports}", f"tcp dport {ports}", table=self.filter_table
        )

    def end_partition(self):
        set_drop_rules(table=self.filter_table)
