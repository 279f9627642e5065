"""With default options, a mount's death within bursts makes no saved content and no log unreadable.

Each file gets a burst from its own mount, which is then killed. Only the new outputs may be incomplete.
"""
# Properties: seconds=25
import os

from harness import MIB, Cluster, log, require_timing, run_test, write_file
from harness.buffering import find_readable_size

BLOCK = b"x" * 65536
NEW_NAMES = {"created", "emptied", "read-write"}


def write_burst(descriptor, content=BLOCK):
    for _ in range(2 * MIB // len(BLOCK)):
        os.write(descriptor, content)


def open_and_write(root, other_root, name):
    flags = dict(emptied=os.O_TRUNC, appended=os.O_APPEND, shared=os.O_APPEND, synchronous=os.O_DSYNC).get(name, 0)
    access_mode = os.O_RDWR if name == "read-write" else os.O_WRONLY
    descriptor = os.open(f"{root}/{name}", access_mode | os.O_CREAT | flags)
    if name in ("synced", "shared", "reopened"):
        os.write(descriptor, BLOCK)
    if name == "synced":
        os.fsync(descriptor)
    elif name == "shared":
        with open(f"{other_root}/{name}", "ab") as file:
            file.write(b"saved")
    elif name == "reopened":
        descriptor = os.open(f"{root}/{name}", os.O_WRONLY)
    os.lseek(descriptor, 0, os.SEEK_END)
    write_burst(descriptor, b"line\n" if name == "log" else BLOCK)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    root = cluster.mount_volume()
    names = [*NEW_NAMES, "appended", "extended", "synced", "shared", "reopened", "synchronous", "log"]
    for name in "emptied", "appended", "extended":
        write_file(f"{root}/{name}", b"saved")
    for name in names:
        mount = cluster.add_mount()
        open_and_write(mount.path, root, name)
        mount.process.kill()
    log(incomplete_names := {name for name in names if find_readable_size(f"{root}/{name}") is None})
    if incomplete_names - NEW_NAMES:
        return f"these files are unreadable: {incomplete_names - NEW_NAMES}"
    require_timing(incomplete_names == NEW_NAMES, "a new file had no tail")


run_test(check_promise)
