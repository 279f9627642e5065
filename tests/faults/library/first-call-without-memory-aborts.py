"""After dlopen, a thread makes its first call when no memory is left. With --control it has made an earlier call."""
import errno
import subprocess

# Properties: seconds=2
from harness import IS_CONTROL, compile_program, require, run_test


def test_first_call():
    command = [compile_program("connect_after_dlopen.c"), *(["control"] if IS_CONTROL else [])]
    result = subprocess.run(command, capture_output=True, text=True)
    require(result.returncode != 2, "dlopen failed")
    return not result.stdout.startswith(f"{-errno.ENOMEM} ") and f"expected -ENOMEM: {result}"


run_test(test_first_call)
