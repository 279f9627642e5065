"""After concurrent uploads to one key, of which at least one succeeded, the key must have the content of one of them.

Trigger: two `rclone copyto` commands overlap. With --control, the second starts after the first has ended.
"""
# Properties: seconds=30
import collections
import os
import subprocess

from gateway import S3_CLIENT_COMMAND, serve_empty_bucket
from harness import IS_CONTROL, MIB, TEST_DIRECTORY, log, read_file, run_test, write_file


def check_promise():
    bucket = serve_empty_bucket()
    contents, problems = [b"a" * 8 * MIB, b"b" * 8 * MIB], collections.Counter()
    for index, content in enumerate(contents):
        write_file(f"{TEST_DIRECTORY}/source{index}", content)
    for attempt in range(12):
        key = f"{'d' * 200}/{'e' * 200}/result{attempt}" if attempt % 2 else f"result{attempt}"
        clients, path = [], f"{bucket}/{key}"
        for index in range(2):
            arguments = ["copyto", "-q", f"{TEST_DIRECTORY}/source{index}", "shoal:runs/" + key]
            clients.append(subprocess.Popen([*S3_CLIENT_COMMAND, *arguments], stderr=subprocess.DEVNULL))
            if IS_CONTROL:
                clients[-1].wait()
        exit_codes = sorted(client.wait() for client in clients)
        state = "missing" if not os.path.exists(path) else "intact" if read_file(path) in contents else "mixed"
        log(exit_codes, state)
        if 0 in exit_codes and state != "intact":
            problems[f"exit codes {exit_codes}, and the key is {state}"] += 1
    return [f"{count} of 12: {problem}" for problem, count in problems.items()]


run_test(check_promise)
