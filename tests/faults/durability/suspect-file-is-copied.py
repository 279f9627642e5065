"""The survivor misses the writes and renames of an empty, a small and a sparse file. No program may get their content
before it is accepted, also after a hole in the first block. With --append, the empty file gets a record first, and must
then have no other byte. With --control, the files are accepted at once.
"""
# Properties: seconds=20 variant=append
import os
import signal
import subprocess
import sys

from harness import IS_CONTROL, MIB, SHOAL, TEST_DIRECTORY, Cluster, get_call_result, make_directory_on_set
from harness import read_file, require, run_test

SIZES = dict(empty=0, small=3, sparse=MIB // 2)
MAPPING_PROGRAM = """import mmap, os, sys
if os.path.getsize(sys.argv[1]):
    mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)[0]"""
SENDFILE_PROGRAM = "import os, sys; os.sendfile(os.pipe()[1], os.open(sys.argv[1], os.O_RDONLY), 0, 1)"


def create_suspect_files(cluster):
    """Returns their directory."""
    client = cluster.connect_client(raises_errors=True)
    intact, revived = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    for name, size in SIZES.items():
        client.publish_file(f"{revived}/{name}", b"old" if name == "small" else b"")
        client.library.ftruncate(file := client.open_file(f"{revived}/{name}", os.O_RDWR), size)
        client.library.close(file)
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    for name, size in SIZES.items():
        client.write_file(f"{revived}/{name}", b"new", size // 2)
        client.rename(f"{revived}/{name}", f"{intact}/{name}", 0)
    cluster.run_checked("fsck")
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    return intact


def append_record(path):
    with open(path, "ab", buffering=0) as file:
        file.write(b"record")
        os.fsync(file.fileno())


def check_append(cluster, mount_point, path):
    expected_content = b"record" if get_call_result(append_record, mount_point + path) == "success" else b""
    cluster.run_checked("fsck", "--accept", path)
    return (content := read_file(mount_point + path)) != expected_content and f"{content=} {expected_content=}"


def check_readers(cluster, mount_point, path):
    output_path = TEST_DIRECTORY + "/copy"
    commands = [[SHOAL, "cp", "--config", cluster.client_config, "shoal:" + path, output_path]]
    commands += [["cp", mount_point + path, output_path], ["tar", "-Scf", output_path, mount_point + path]]
    commands += [[sys.executable, "-c", program, mount_point + path] for program in (MAPPING_PROGRAM, SENDFILE_PROGRAM)]
    # Repeated reads use leases and the page cache.
    for command in commands + [["cat", mount_point + path]] * 10:
        result = subprocess.run(command, capture_output=True)
        if (result.returncode == 0) != IS_CONTROL:
            yield f"{command} exited with {result.returncode}: {result.stderr}"
        get_call_result(os.unlink, output_path)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    directory, mount_point, violations = create_suspect_files(cluster), cluster.mount_volume(), []
    if IS_CONTROL:
        cluster.run_checked("fsck", "--accept", directory)
    if "--append" in sys.argv:
        return check_append(cluster, mount_point, directory + "/empty")
    for name in SIZES:
        violations += check_readers(cluster, mount_point, f"{directory}/{name}")
    subprocess.run(["fallocate", "--punch-hole", "--length=4096", f"{mount_point}{directory}/sparse"], check=True)
    return [*violations, *check_readers(cluster, mount_point, directory + "/sparse")]


run_test(check_promise)
