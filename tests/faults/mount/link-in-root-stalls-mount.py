"""No call may wait for a timeout because this mount has removed another name of its file.

The mount then refreshes the kernel's link count, which needs the root's lock. Each case makes the LOOKUP's caller hold
a lock that blocks this. A timeout delays every round, so only the fastest counts. With --control, no name is removed.
"""
# Properties: seconds=5 timeout=170
import os
import threading
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, log, run_test, write_file

ROUND_COUNT, MIN_TIMEOUT = 7, 1


def measure_call(expected_result, function, *arguments):
    start_time = time.monotonic()
    result = get_call_result(function, *arguments)
    assert result == expected_result, f"{function.__name__}{arguments} gave {result}, not {expected_result}"
    return time.monotonic() - start_time


def create_file(path):
    """Creates `path`, and adds and removes a second name. Returns `path`."""
    write_file(path, b"x")
    os.link(path, path + ".second")
    if not IS_CONTROL:
        os.unlink(path + ".second")
    return path


def measure_beside_writer(root, *call):
    """Runs measure_call while another thread repeatedly queues for the exclusive lock of `root`."""
    descriptor, is_finished = os.open(root, os.O_RDONLY), threading.Event()

    def lock_root():
        while not is_finished.is_set():
            get_call_result(os.removexattr, descriptor, "user.missing")

    (thread := threading.Thread(target=lock_root, daemon=True)).start()
    duration = measure_call(*call)
    is_finished.set()
    thread.join()
    os.close(descriptor)
    return duration


def list_violations():
    cluster = LocalCluster(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    untraced = cluster.add_mount(prefix=["setpriv", "--bounding-set", "-sys_ptrace"]).path
    write_file(local + "/other", b"x")

    def link_renamed_file(name):
        create_file(f"{local}/{name}")
        os.rename(f"{remote}/{name}", f"{remote}/{name}.new")
        return measure_beside_writer(local, "success", os.link, f"{local}/{name}.new", f"{local}/{name}.third")

    def link_to_existing_name(name):
        return measure_call("EEXIST", os.link, local + "/other", create_file(f"{local}/{name}"))

    def rename_into_root(name):
        return measure_call("success", os.rename, create_file(f"{untraced}/directory/{name}"), f"{untraced}/{name}")

    violations = []
    for case in (link_renamed_file, link_to_existing_name, rename_into_root):
        durations = [round(case(f"{case.__name__}{index}"), 3) for index in range(ROUND_COUNT)]
        log(description := f"{case.__name__}: {durations=}")
        if min(durations) >= MIN_TIMEOUT:
            violations.append(description)
    return violations


run_test(list_violations)
