"""link must succeed for a file whose second name this mount has removed.

The kernel decrements its own link count, which is 1 here: after another mount's append, it discards the replies that
have 2. With --rename, a rename replaces the second name. With --control, the file's size does not change.
"""
# Properties: seconds=5 timeout=120 variant=rename
import os
import sys

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, write_file


def check_link():
    cluster = LocalCluster(3)
    local, remote = (cluster.mount_volume() + "/directory" for _ in range(2))
    for name in ("first", "other"):
        write_file(f"{remote}/{name}", b"x")
    os.open(f"{local}/first", os.O_PATH)
    os.link(f"{remote}/first", f"{remote}/second")
    if not IS_CONTROL:
        write_file(f"{remote}/first", b"xx")
    if "--rename" in sys.argv:
        os.rename(f"{local}/other", f"{local}/second")
    else:
        os.unlink(f"{local}/second")
    result = get_call_result(os.link, f"{local}/first", f"{local}/third")
    return result != "success" and f"link gave {result}"


run_test(check_link)
