"""A signal other than SIGTERM, SIGINT and those of a crash must end no process of a mount, and no node.

Trigger: the mount, its watchdog and every node get each such signal. The watchdog also gets SIGTERM and SIGINT.
With --control, they get no signal.
"""
# Properties: seconds=10
import os
import signal

from harness import IS_CONTROL, Cluster, get_call_result, require_within, run_test, signal_processes, write_file
from harness.mount import list_watchdogs

NAMES = "HUP QUIT PIPE USR1 USR2 ALRM VTALRM PROF XCPU XFSZ IO PWR STKFLT".split()
SIGNAL_NUMBERS = [signal.Signals["SIG" + name] for name in NAMES] + list(range(signal.SIGRTMIN, signal.SIGRTMAX + 1))


def check_promise():
    cluster = Cluster("10s")
    cluster.create_volume(3)
    mount = cluster.add_mount()
    write_file(mount.path + "/before", b"a")
    require_within(lambda: list_watchdogs(mount.process_id), 30, "the watchdog has started")
    (watchdog_id,) = list_watchdogs(mount.process_id)
    processes = {"mount": mount.process} | {name: node.process for name, node in cluster.nodes.items()}
    if not IS_CONTROL:
        for signal_number in [*SIGNAL_NUMBERS, signal.SIGTERM, signal.SIGINT]:
            os.kill(watchdog_id, signal_number)
        for signal_number in SIGNAL_NUMBERS:
            signal_processes([process.pid for process in processes.values()], signal_number)
    result = get_call_result(write_file, mount.path + "/after", b"b")
    exit_codes = {name: process.poll() for name, process in processes.items() if process.poll() is not None}
    if exit_codes or result != "success":
        return f"a write gave {result}: {exit_codes=}"
    return "starting another" in mount.read_log() and "the watchdog has ended"


run_test(check_promise)
