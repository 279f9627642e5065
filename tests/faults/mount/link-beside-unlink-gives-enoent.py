"""link must succeed for a file whose second name this mount removes after the call has looked up its source.

The path of the destination has a symlink on a stopped mount, which delays the call until the unlink has returned.
With --descriptor, the call starts after the unlink and has no such lookup, because its source is an O_PATH descriptor.
With --control, the file's size does not change, so the kernel applies the replies that have a link count of 2.
"""
# Properties: seconds=5 timeout=120 variant=descriptor
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, write_file


def check_link():
    cluster = LocalCluster(3)
    local, remote, stopped_mount = cluster.mount_volume(), cluster.mount_volume(), cluster.add_mount()
    write_file(f"{remote}/first", b"x")
    os.symlink(f"{local}/directory", f"{remote}/symlink")
    os.mkdir(f"{remote}/directory")
    descriptor, directory = os.open(f"{local}/first", os.O_PATH), os.open(f"{local}/directory", os.O_PATH)

    def add_and_remove_name():
        os.link(f"{remote}/first", f"{remote}/second")
        if not IS_CONTROL:
            write_file(f"{remote}/first", b"xx")
        os.unlink(f"{local}/second")

    def link_descriptor():
        os.link(f"/proc/self/fd/{descriptor}", "third", dst_dir_fd=directory, follow_symlinks=True)

    if "--descriptor" in sys.argv:
        add_and_remove_name()
        result = get_call_result(link_descriptor)
    else:
        os.kill(stopped_mount.process_id, signal.SIGSTOP)
        destination = f"{stopped_mount.path}/symlink/third"
        call = ThreadPoolExecutor().submit(get_call_result, os.link, f"{local}/first", destination)
        time.sleep(1)
        add_and_remove_name()
        os.kill(stopped_mount.process_id, signal.SIGCONT)
        result = call.result()
    if result == "ENOENT":
        # The documented workaround. It also shows that the source and the destination's directory exist.
        os.close(os.open(f"{local}/first", os.O_RDONLY))
        link_descriptor()
    return result != "success" and f"link gave {result}"


run_test(check_link)
