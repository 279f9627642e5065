"""Accesses to mappings that can raise SIGBUS."""
import os
import signal


def check_load(mapping, offset, expected):
    """Loads the byte at `offset` in a child process. Returns None if it is `expected`, or else a description."""
    if (process_id := os.fork()) == 0:
        os._exit(0 if mapping[offset] == expected else 1)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    if exit_code == -signal.SIGBUS:
        return "the load raised SIGBUS"
    return f"the load at offset={offset} did not give expected={expected}: exit_code={exit_code}" if exit_code else None


def store_in_child(mapping, content, offset=0):
    """Returns the exit code of a process that stores `content` at `offset`."""
    if (process_id := os.fork()) == 0:
        mapping[offset:offset + len(content)] = content
        os._exit(0)
    return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
