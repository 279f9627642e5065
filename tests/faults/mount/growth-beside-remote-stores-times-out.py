"""One mount shrinks and extends a file in turn, while it and another mount store to the earlier pages.

With --control the other mount does not use the file.
"""
# Properties: seconds=30 timeout=170
import mmap
import subprocess

from harness import IS_CONTROL, LocalCluster, compile_program, run_test, wait_until, write_file

PAGE_COUNT = 8
DURATION_SECONDS = 35


def check_truncations():
    cluster = LocalCluster(3)
    local, remote = (cluster.mount_volume(name, "page_cache") + "/file" for name in ("local", "remote"))
    write_file(local, bytes((PAGE_COUNT + 1) * mmap.PAGESIZE))
    program = compile_program("store_beside_truncation.c")
    truncator = subprocess.Popen([program, local, str(PAGE_COUNT), "1"], stderr=subprocess.PIPE, text=True)
    for path in [local] if IS_CONTROL else [local, remote, remote]:
        subprocess.Popen([program, path, str(PAGE_COUNT), "0"])
    has_failed = wait_until(lambda: truncator.poll() is not None, DURATION_SECONDS)
    return has_failed and f"returncode={truncator.returncode}: {truncator.stderr.read().strip()}"


run_test(check_truncations)
