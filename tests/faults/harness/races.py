"""Calls for the tests of races with sendfile."""
import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from .checks import MIB

MAX_PAUSE_SECONDS = 0.01


def repeat_calls(calls, seconds, violations):
    """Repeats each (function, *arguments) of `calls` in a thread, for `seconds` or until `violations` has an item."""
    deadline = time.monotonic() + seconds

    def repeat_call(function, *arguments):
        while time.monotonic() < deadline and not violations:
            function(*arguments)
            time.sleep(random.random() * MAX_PAUSE_SECONDS)

    with ThreadPoolExecutor(len(calls)) as pool:
        for future in [pool.submit(repeat_call, *call) for call in calls]:
            future.result()


def try_send_file(descriptor, offset=0):
    """Returns up to 1 MiB from one sendfile call at `offset`, or None if it fails with EBUSY."""
    with open(os.memfd_create("copy"), "rb") as copy:
        try:
            return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, MIB), 0)
        except OSError as error:
            if error.errno != errno.EBUSY:
                raise
            return None
