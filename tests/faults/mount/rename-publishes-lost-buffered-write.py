"""A file that has lost a buffered write must not open under any name, until any mount has rewritten it.

`program > new/output && mv ...` ignores the result of close. Another mount's append during a partition loses the
write. With --hidden, the mount runs in its own PID namespace.
"""
# Properties: seconds=25 variant=hidden
import errno
import os
import sys

from harness import Cluster, get_call_result, read_file, require, run_test, write_file
from harness.buffering import MountHost, find_readable_size, lose_write, open_tail


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    prefix = ["unshare", "--pid", "--fork", "--kill-child"] if "--hidden" in sys.argv else []
    mount, other_root = cluster.add_mount(options="allow_other,write_behind", prefix=prefix), cluster.mount_volume()
    os.chdir(mount.path)
    os.mkdir("new")
    write_file("./file", b"earlier version\n")
    host = MountHost(mount)
    descriptor = os.open("new/output", os.O_WRONLY | os.O_CREAT)
    open_tail(descriptor)
    lose_write(host, other_root + "/new/output", os.write, descriptor, b"last\n")
    require(get_call_result(os.close, descriptor) == "EIO", "close did not report the loss")
    os.rename("new", "published")
    os.link("published/output", "link")
    os.rename("link", "file")
    paths = [f"{root}/{name}" for root in (mount.path, other_root) for name in ("published/output", "file")]
    sizes, library_result = list(map(find_readable_size, paths)), cluster.connect_client().read_file("/file")
    if set(sizes) != {None} or library_result != -errno.EIO:
        return f"an incomplete file is readable: {sizes=} {library_result=}"
    write_file(other_root + "/file", b"complete\n")
    os.rename("file", "done")
    return read_file("done") != b"complete\n" and "the rewritten file has wrong content"


run_test(check_promise)
