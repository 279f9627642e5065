"""Seeded calls must agree with a model if their callers are traced, follow a killed reader, or use overlayfs.

Some steps instead use a root-squash mount, as root or as the file's owner. With --open, the mounts keep the file open.
"""
# Properties: seconds=60 cores=2 variant=open
import ctypes
import functools
import os
import signal
import sys
import time

from harness import TEST_DIRECTORY, Cluster, get_call_result, read_file, require, run_test
from harness.call_model import compare_sequences, find_difference

LIBC = ctypes.CDLL(None)
PTRACE_TRACEME, PTRACE_CONT = 0, 7
CLONE_NEWNS = 0x20000
PR_SET_PDEATHSIG = 1


def run_traced(call):
    """Returns in the traced child. Its parent sends it SIGINT every millisecond, and discards each."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if (child_id := os.fork()) == 0:
        LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)  # The test kills only the tracer.
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        require(LIBC.ptrace(PTRACE_TRACEME, 0, None, None) == 0, "ptrace failed")
        os.kill(os.getpid(), signal.SIGSTOP)
        return call()
    status = os.waitpid(child_id, 0)[1]
    while os.WIFSTOPPED(status):
        LIBC.ptrace(PTRACE_CONT, child_id, None, None)
        time.sleep(0.001)
        os.kill(child_id, signal.SIGINT)
        status = os.waitpid(child_id, 0)[1]
    os._exit(0)


def run_after_killed_reader(call, path, delay):
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if (reader_id := os.fork()) == 0:
        while True:
            get_call_result(read_file, path)
            os.lstat(path)
    time.sleep(delay)
    os.kill(reader_id, signal.SIGKILL)
    os.waitpid(reader_id, 0)
    return call()


def check_through_overlay(model, path):
    """Reads the file in a new overlay, and removes all its names there."""
    directory, name = os.path.split(path)
    layers = TEST_DIRECTORY + "/layers"
    require(LIBC.unshare(CLONE_NEWNS) == 0, "unshare failed")
    require(LIBC.mount(b"tmpfs", layers.encode(), b"tmpfs", 0, None) == 0, "no tmpfs")
    for layer in ("upper", "work", "merged"):
        os.mkdir(f"{layers}/{layer}")
    options = f"lowerdir={directory},upperdir={layers}/upper,workdir={layers}/work"
    require(LIBC.mount(b"overlay", f"{layers}/merged".encode(), b"overlay", 0, options.encode()) == 0, "no overlay")
    suffixes = [""] + [f".{count}" for count in range(2, model["link_count"] + 1)]
    paths = [f"{layers}/merged/{name}{suffix}" for suffix in suffixes]
    differences = [find_difference(model, link, reads_content=True) for link in paths]
    for link in paths:
        os.unlink(link)
    return next(filter(None, differences), None)


def check_as_squashed_root(model, path):
    expected = "success" if model["mode"] & 0o004 else "EACCES"
    if not model["is_symlink"] and (result := get_call_result(read_file, path)) != expected:
        return f"squashed root's read gave {result}"
    return find_difference(model, path, reads_content=expected == "success")


def touch_as_owner(model, path):
    os.setgroups([])
    os.setgid(model["uid"])
    os.setuid(model["uid"])
    os.utime(path, follow_symlinks=False)
    return find_difference(model, path, reads_content=True)


def vary_call(squashed_root, generator, model, path, name, call):
    variations = ["plain", "traced", "after-kill"] + ["overlay", "squashed", "squashed"] * (name in ("stat", "read"))
    variation = generator.choice(variations)
    if variation == "traced":
        call = functools.partial(run_traced, call)
    elif variation == "after-kill" and not model["is_symlink"]:
        call = functools.partial(run_after_killed_reader, call, path, generator.uniform(0.002, 0.02))
    elif variation == "overlay":
        call = functools.partial(check_through_overlay, model, path)
    elif variation == "squashed":
        squashed_path = squashed_root + "/" + os.path.relpath(path, TEST_DIRECTORY).partition("/")[2]
        check = touch_as_owner if model["uid"] != 0 and generator.random() < 0.5 else check_as_squashed_root
        call = functools.partial(check, model, squashed_path)
    return f"{name}({variation})", call


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    cluster.issue_credential("squashed", "root-squash-client")
    os.chmod(TEST_DIRECTORY, 0o755)
    os.mkdir(TEST_DIRECTORY + "/layers")
    roots = dict(a=cluster.mount_volume(), hidden=cluster.mount_volume(prefix=["unshare", "-p", "-f"]))
    squashed_root = cluster.mount_volume(options="allow_other", config=cluster.write_credential_config("squashed"))
    return compare_sequences(roots, "--open" in sys.argv, functools.partial(vary_call, squashed_root))


run_test(check_promise)
