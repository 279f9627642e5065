"""A sparse file is open with O_RDWR on a full set. Only a store to a hole needs space, so the rest must work.

With --control, the set is not filled.
"""
# Properties: seconds=20
import mmap
import os
import signal

from harness import IS_CONTROL, MIB, LocalCluster, require, run_test
from harness.full_set import fill_set

SIZE = 16 * MIB  # Exceeds the reserve.
CONTENT = b"\1" * 8192


def run_in_child(function):
    """Returns the exit code, which is 0 if `function` returns a true value."""
    if (process_id := os.fork()) == 0:
        signal.alarm(30)
        try:
            os._exit(0 if function() else 1)
        finally:
            os._exit(2)
    return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])


def check_accesses():
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    root, client = cluster.mount_volume(), cluster.connect_client()
    expected = CONTENT.ljust(SIZE, b"\0")

    def load_all(flags, protection):
        return lambda descriptor: mmap.mmap(descriptor, SIZE, flags, protection)[:] == expected

    def send_hole(descriptor):
        reader, writer = os.pipe()
        return os.sendfile(writer, descriptor, MIB, 4096) == 4096 and os.read(reader, 4096) == bytes(4096)

    def overwrite_data(descriptor):
        mapping = mmap.mmap(descriptor, SIZE)
        mapping[0] += 1
        mapping.flush()
        return True

    accesses = dict(
        read_only=load_all(mmap.MAP_SHARED, mmap.PROT_READ),
        populated=load_all(mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ),
        private=load_all(mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE),
        sendfile=send_hole,
        overwrite=overwrite_data,
    )
    for name in accesses:
        require(client.publish_file(f"/{name}", CONTENT) == client.truncate(f"/{name}", SIZE) == 0, f"no file {name}")
    if not IS_CONTROL:
        fill_set(client)
    violations = []
    for name, access in accesses.items():
        if exit_code := run_in_child(lambda: access(os.open(f"{root}/{name}", os.O_RDWR))):
            violations.append(f"access={name} ended with {exit_code=}")
    if not violations and client.read_file("/overwrite", SIZE) != b"\2" + expected[1:]:
        return "the overwrite was not saved"
    return violations


run_test(check_accesses)
