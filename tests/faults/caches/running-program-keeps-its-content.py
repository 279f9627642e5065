"""A running program executes the content with which it started, or dies. Only a change of the content may kill it.

One program runs for each kind of change, which another mount makes while the programs' mount is cut off. With
--connected there is no partition, and only a store to a mapping is not refused.
"""
# Properties: seconds=30 variant=connected
import mmap
import os
import shutil
import signal
import subprocess
import sys
import time

from harness import MIB, Cluster, get_call_result, read_file, require, run_command, run_test, write_file

IS_CONNECTED = "--connected" in sys.argv
SOURCE = r"""
#include <stdio.h>
int main(void) {
  do {
    printf("%d\n", VERSION);
    fflush(stdout);
  } while (getchar() != EOF);
}
"""


def overwrite_file(path):
    with open(path, "r+b", buffering=0) as file:
        file.write(read_file("program-2"))


def overwrite_and_keep_times(path):
    status = os.stat(path)
    overwrite_file(path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def store_to_mapping(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = read_file("program-2")
        mapping.flush()


def replace_file(path):
    shutil.copy("program-2", path + ".new")
    os.rename(path + ".new", path)


CONTENT_CHANGES = dict(
    overwrite=overwrite_file, backdate=overwrite_and_keep_times, store=store_to_mapping, leased=overwrite_file
)
OTHER_CHANGES = dict(
    touch=os.utime,
    age=lambda path: os.utime(path, (1, 1)),
    chmod=lambda path: os.chmod(path, 0o750),
    link=lambda path: os.link(path, path + ".link"),
    setxattr=lambda path: os.setxattr(path, "user.name", b"value"),
    replace=replace_file,
)


def run_program(path):
    try:
        return subprocess.run([path], input=b"", stdout=subprocess.PIPE).stdout
    except OSError as error:
        return error.strerror


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    runner, writer = cluster.add_mount(options="allow_other"), cluster.add_mount()
    for version in (1, 2):
        name = f"./program-{version}"
        run_command("clang-19", f"-DVERSION={version}", "-x", "c", "-", "-o", name, input=SOURCE)
        write_file(name, read_file(name).ljust(2 * MIB + 1, b"\0"))
    changes = CONTENT_CHANGES | OTHER_CHANGES
    for name in changes:
        shutil.copy("program-1", f"{writer.path}/{name}")
    # This program starts beside another mount's writable page lease.
    leased_descriptor = os.open(writer.path + "/leased", os.O_RDWR)
    os.sendfile(os.open("copy", os.O_CREAT | os.O_WRONLY), leased_descriptor, 0, 1)
    jobs = {name: subprocess.Popen([f"{runner.path}/{name}"], stdin=-1, stdout=-1, bufsize=0) for name in changes}
    require(all(job.stdout.readline() == b"1\n" for job in jobs.values()), "a program did not start")

    if not IS_CONNECTED:
        runner.start_partition()
        time.sleep(4)
    results = {name: get_call_result(change, f"{writer.path}/{name}") for name, change in changes.items()}
    runner.end_partition()

    violations = []
    for name, job in jobs.items():
        path = f"{runner.path}/{name}"
        is_refused = IS_CONNECTED and name in CONTENT_CHANGES and name != "store"
        is_changed = name in CONTENT_CHANGES and not is_refused
        if results[name] != ("ETXTBSY" if is_refused else "success"):
            violations.append(f"{name}: the change gave {results[name]}")
        if is_changed and read_file(path) != read_file("program-2"):
            violations.append(f"{name}: a read gave other content than that of version 2")
        # A second process would bring the new pages into the cache that both share.
        if is_changed and (output := run_program(path)) != "Text file busy":
            violations.append(f"{name}: a start beside the old process gave {output}")
        output = job.communicate(b"\n", 60)[0]
        if (output, job.returncode) != ((b"", -signal.SIGBUS) if is_changed else (b"1\n", 0)):
            violations.append(f"{name}: version 1 printed {output}, and exited with {job.returncode}")
        if (output := run_program(path)) != (b"2\n" if is_changed or name == "replace" else b"1\n"):
            violations.append(f"{name}: a later start gave {output}")
    return violations


run_test(check_promise)
