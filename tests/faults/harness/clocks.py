"""Wall clocks whose offsets a test changes while the processes run. Processes can share the clock of one name."""
import os

from .checks import TEST_DIRECTORY
from .files import write_file
from .processes import make_faketime_prefix

SHARED_CLOCK = "shared"


def get_offset_path(clock_name):
    return f"{TEST_DIRECTORY}/offset-{clock_name}"


def set_clock_offset(seconds, clock_name=SHARED_CLOCK):
    path = get_offset_path(clock_name)
    write_file(path + ".new", f"{seconds:+d}\n".encode())
    os.rename(path + ".new", path)


def make_clock_prefix(clock_name=SHARED_CLOCK):
    """Returns the command prefix of a process with that clock, whose offset must be set before the process starts."""
    return make_faketime_prefix(f"FAKETIME_TIMESTAMP_FILE={get_offset_path(clock_name)}", "FAKETIME_CACHE_DURATION=1")


def make_node_clock_prefix(node):
    """Gives the node a clock of its name, with the offset 0."""
    set_clock_offset(0, node.name)
    return make_clock_prefix(node.name)
