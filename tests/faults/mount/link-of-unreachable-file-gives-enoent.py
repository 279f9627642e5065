"""link must succeed for a file whose second name this mount has removed, although no own thread can reach the file.

The kernel discards the replies that have a link count of 2, because the size has changed. The mount is lazily
unmounted, and its callers are outside its PID namespace. With --control it stays mounted.
"""
# Properties: seconds=5 timeout=120
import os

from harness import IS_CONTROL, LocalCluster, get_call_result, run_command, run_test, write_file

PREFIX = ["setpriv", "--bounding-set", "-all,+sys_admin"]


def check_link():
    cluster = LocalCluster(3)
    local, remote = cluster.mount_volume(prefix=PREFIX), cluster.mount_volume() + "/directory"
    write_file(remote + "/first", b"x")
    directory = os.open(local + "/directory", os.O_PATH)
    os.open("first", os.O_PATH, dir_fd=directory)
    os.link(remote + "/first", remote + "/second")
    write_file(remote + "/first", b"xx")
    if not IS_CONTROL:
        run_command("umount", "--lazy", local)
    os.unlink("second", dir_fd=directory)
    result = get_call_result(lambda: os.link("first", "third", src_dir_fd=directory, dst_dir_fd=directory))
    return result != "success" and f"link gave {result}"


run_test(check_link)
