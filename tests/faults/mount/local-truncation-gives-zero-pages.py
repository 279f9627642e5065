"""One thread appends to a file and calls sendfile, while another empties the file on the same mount.

No file ever contains a zero byte. Only the single appender checks the bytes, so no checked call overlaps growth.
With --control there are no truncations. With --hidden-caller the callers are outside the mount's PID namespace.
"""
# Properties: seconds=10 timeout=150 variant=hidden-caller
import os
import random
import sys

from harness import IS_CONTROL, LocalCluster, log, require, run_test
from harness.races import repeat_calls, try_send_file

FILE_COUNT = 6


class TruncatedFile:
    def __init__(self, path):
        self.appender = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.truncator, self.reader = os.open(path, os.O_WRONLY), os.open(path, os.O_RDONLY)
        self.checked_call_count = 0

    def truncate_file(self):
        os.ftruncate(self.truncator, 0)

    def append_and_check(self, violations):
        os.write(self.appender, b"x" * random.randrange(1, 9000))
        content = try_send_file(self.reader)
        self.checked_call_count += bool(content)
        if content and 0 in content:
            violations.append(f"zero_count={content.count(0)} of length={len(content)}")


def check_sendfile():
    prefix = ["unshare", "--pid", "--fork", "--kill-child"] if "--hidden-caller" in sys.argv else []
    directory = LocalCluster(3).mount_volume(prefix=prefix)
    files, calls, violations = [TruncatedFile(f"{directory}/{index}") for index in range(FILE_COUNT)], [], []
    for index, file in enumerate(files):
        calls += [(file.append_and_check, violations), (try_send_file, os.open(f"{directory}/{index}", os.O_RDONLY))]
        if not IS_CONTROL:
            calls.append((file.truncate_file,))
    repeat_calls(calls, 8, violations)
    checked_call_count = sum(file.checked_call_count for file in files)
    log(f"{checked_call_count=}")
    require(checked_call_count, "no sendfile call returned content")
    return violations and f"sendfile returned zeros that the file never had: {violations}"


run_test(check_sendfile)
