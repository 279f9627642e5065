"""A thread stores to a new page as soon as statx shows it, before the call that extends the file has returned.

With --control it waits for that call.
"""
# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, LocalCluster, compile_program, run_command, run_test


def check_stores():
    root = LocalCluster(3).mount_volume()
    program = compile_program("store_beside_growth.c")
    lost_counts = {
        call: int(run_command(program, f"{root}/{call}", call, "0" if IS_CONTROL else "1").stdout)
        for call in ("ftruncate", "fallocate")
    }
    return any(lost_counts.values()) and f"stores were lost: lost_counts={lost_counts}"


run_test(check_stores)
