"""A program that used OpenSSL before it loaded libshoal with dlopen must not hang in exit.

Promise: "calls that follow OpenSSL's exit handler give -EIO" (docs/library.md).

Trigger: a signal handler calls exit while shoal_stat holds a mutex. With --fork, children of fork call exit while a
library thread holds a lock of OpenSSL. The program forces both. With --control, the library uses OpenSSL first.
"""
# Properties: seconds=12 variant=fork
import subprocess
import sys

from harness import IS_CONTROL, Cluster, compile_program, require, run_test

TIMEOUT_SECONDS = 10
SCENARIO = "fork" if "--fork" in sys.argv else "signal"


def check_exit():
    cluster = Cluster()
    program = compile_program("exit_with_held_lock.c", "-lcrypto", "-rdynamic")
    cluster.create_volume(3)
    command = [program, cluster.client_config, SCENARIO, str(int(not IS_CONTROL))]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    require(process.stdout.readline(), f"scenario={SCENARIO} did not reach its trigger")
    try:
        exit_code = process.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return f"scenario={SCENARIO} did not exit within timeout={TIMEOUT_SECONDS} s"
    return exit_code != 0 and f"scenario={SCENARIO} ended with exit_code={exit_code}"


run_test(check_exit)
