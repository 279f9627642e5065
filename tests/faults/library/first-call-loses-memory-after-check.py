"""After dlopen, a thread's first call must not end the application if memory runs out after its first allocation.

Another thread can take the memory at that moment. With --control no allocation of the call succeeds.
"""
# Properties: seconds=2
import errno
import subprocess

from harness import IS_CONTROL, compile_program, require, run_test


def check_first_call():
    command = [compile_program("connect_with_allocation_limit.c"), "0" if IS_CONTROL else "1"]
    result = subprocess.run(command, capture_output=True, text=True)
    require(result.returncode != 2, "dlopen failed")
    return result.stdout != str(-errno.ENOMEM) and f"expected -ENOMEM: {result}"


run_test(check_first_call)
