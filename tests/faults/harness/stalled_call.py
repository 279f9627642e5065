"""Keeps a process from running after its FUSE reply, as CPU starvation does, without loading a CPU."""
import contextlib
import ctypes
import os
import select
import struct
import time

from .checks import log, require_timing, wait_until
from .files import read_file

SCHED_DEADLINE, SYS_SCHED_SETATTR = 6, 314 if os.uname().machine == "x86_64" else 274
PERIOD_SECONDS, RUNTIME_NANOSECONDS = 1, 1024


class StalledCall:
    """Calls function(*arguments) in a child process.

    The child first overruns its SCHED_DEADLINE runtime, so that the kernel throttles it for many periods. That throttle
    has no effect under SCHED_OTHER, and applies again when the policy is restored.
    """

    def __init__(self, function, *arguments):
        start_reader, self.start_writer = os.pipe()
        if (process_id := os.fork()) == 0:
            while not select.select([start_reader], [], [], 0.001)[0]:
                sum(range(2000))
            try:
                function(*arguments)
                os._exit(0)
            finally:
                os._exit(1)
        self.process_id = process_id
        with self.stall_process():
            time.sleep(1.5 * PERIOD_SECONDS)

    def start_call(self, kernel_function, waits_for_reply=True):
        """Returns when the call waits in `kernel_function`: for a reply if `waits_for_reply`, or for any event."""

        def is_waiting():
            stack = read_file(f"/proc/{self.process_id}/stack")
            return kernel_function in stack and (not waits_for_reply or b"request_wait_answer" in stack)

        os.write(self.start_writer, b"\n")
        require_timing(wait_until(is_waiting, 20, 0.002), f"the call did not wait in {kernel_function}")

    @contextlib.contextmanager
    def stall_process(self):
        """Has no effect on a host that refuses SCHED_DEADLINE, so the test's expected failure needs may_pass."""
        # Starting chrt would close the test's descriptors, and so write back or wait for their files.
        period = PERIOD_SECONDS * 10**9
        attributes = struct.pack("II16xQQQ", 48, SCHED_DEADLINE, RUNTIME_NANOSECONDS, period, period)
        if ctypes.CDLL(None, use_errno=True).syscall(SYS_SCHED_SETATTR, self.process_id, attributes, 0) != 0:
            log("the process is not stalled: sched_setattr:", os.strerror(ctypes.get_errno()))
        try:
            yield
        finally:
            os.sched_setscheduler(self.process_id, os.SCHED_OTHER, os.sched_param(0))

    def wait_for_success(self):
        assert os.waitpid(self.process_id, 0)[1] == 0
