"""A program that used OpenSSL before it loaded libshoal with dlopen must not crash in exit (docs/library.md).

Trigger: other threads are in shoal_connect, which loads the credential on the caller's thread, when main returns.
A shoal_connect after OpenSSL's cleanup must give -EIO. With --control, the library is the first to use OpenSSL.
"""
# Properties: seconds=15 timeout=200
import collections
import subprocess

from harness import IS_CONTROL, Cluster, compile_program, log, require, run_test

RUN_COUNT = 60


def check_exit_codes():
    cluster = Cluster()
    program = compile_program("connect_during_exit.c", "-lcrypto")
    cluster.create_volume(3)
    command = [program, cluster.client_config, str(int(not IS_CONTROL))]
    exit_codes = collections.Counter(subprocess.call(command, timeout=60) for _ in range(RUN_COUNT))
    log("runs by exit code:", dict(exit_codes))
    require(exit_codes[2] == 0, "a call failed")
    return exit_codes[0] != RUN_COUNT and f"{RUN_COUNT - exit_codes[0]} of {RUN_COUNT} runs failed in exit"


run_test(check_exit_codes)
