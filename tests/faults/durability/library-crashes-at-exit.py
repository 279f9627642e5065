"""Runs a C program that uses libshoal, closes its file and returns from main.

With --control, the program also calls shoal_disconnect.
"""
import collections
import subprocess

# Properties: seconds=40
from harness import IS_CONTROL, Cluster, compile_program, log, publish_files, require, run_test

RUN_COUNT = 200


def check_promise():
    cluster = Cluster()
    program = compile_program("exit_with_client.c", "-O1", "-lshoal")
    cluster.create_volume(6)
    publish_files(cluster.connect_client(), ["/input"], 32 << 20)
    crash_count = 0
    for mode in ("read", "mkdir"):
        command = [program, cluster.client_config, mode, str(int(IS_CONTROL))]
        exit_codes = collections.Counter(subprocess.call(command, timeout=30) for _ in range(RUN_COUNT))
        log(mode, "runs by exit code:", dict(exit_codes))
        require(exit_codes[2] == 0, "a call failed")
        crash_count += RUN_COUNT - exit_codes[0]
    if crash_count:
        return f"{crash_count} of {2 * RUN_COUNT} runs died of a signal after main had returned 0"


run_test(check_promise)
