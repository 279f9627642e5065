"""A program that used OpenSSL before it loaded libshoal with dlopen must not crash at its exit with a connected client.

With --control, the library is the first to use OpenSSL.
"""
# Properties: seconds=15
import collections
import subprocess

from harness import IS_CONTROL, Cluster, compile_program, log, publish_files, require, run_test

RUN_COUNT = 40


def check_exit_codes():
    cluster = Cluster()
    program = compile_program("exit_after_dlopen.c", "-lcrypto")
    cluster.create_volume(6)
    publish_files(cluster.connect_client(), ["/input"], 32 << 20)
    command = [program, cluster.client_config, str(int(not IS_CONTROL))]
    exit_codes = collections.Counter(subprocess.call(command, timeout=60) for _ in range(RUN_COUNT))
    log("runs by exit code:", dict(exit_codes))
    require(exit_codes[2] == 0, "a call failed")
    return exit_codes[0] != RUN_COUNT and f"{RUN_COUNT - exit_codes[0]} of {RUN_COUNT} runs died in exit"


run_test(check_exit_codes)
