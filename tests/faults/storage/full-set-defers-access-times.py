"""A job reads old files on a set without the space to update their access times, and exits. All servers restart.

The purge must spare those files and remove the others. Once there is space, the access times must advance.
"""
# Properties: seconds=70 needs=loop
import os
import time

from harness import MIB, Cluster, log, require, require_timing, run_shoal, run_test, wait_until, write_file
from harness.full_set import fill_set
from harness.trees import DAY

SERVER_NAMES = ["s1", "s2", "s3"]
FILE_COUNT = 300
FREE_MIB = 10  # Under 3/4 of the reserve, so that no rewrite fits.


def check_promise():
    cluster = Cluster("60s", capacity=None)
    for name in SERVER_NAMES:
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    directory, old_time = cluster.mount_volume() + "/scratch", int(time.time() - 100 * DAY)
    names = [f"input{index}" for index in range(FILE_COUNT)]
    for name in [*names, "unused"]:
        write_file(path := f"{directory}/{name}", b"input")
        if name != "unused":
            os.setxattr(path, "user.provenance", os.urandom(40_000))
        os.utime(path, (old_time, old_time))
    fill_set(cluster.connect_client())
    other_paths = [cluster.disks[name] + "/other.log" for name in SERVER_NAMES]
    for name, path in zip(SERVER_NAMES, other_paths):
        with open(path, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, (cluster.get_free_mib(name) - FREE_MIB) * MIB)
    time.sleep(3)

    reader = cluster.connect_client(raises_errors=True)
    for name in names:
        require(reader.read_file("/scratch/" + name, 10) == b"input", f"{name} has wrong content")
    reader.disconnect()
    cluster.stop_nodes(*SERVER_NAMES)
    for name in SERVER_NAMES:
        cluster[name].start()

    def list_old_names():
        return [name for name in names if os.stat(f"{directory}/{name}").st_atime == old_time]

    log(f"{len(list_old_names())} access times are old")
    require_timing(list_old_names(), "a compaction has made space for every update")
    arguments = ["find", directory, "--older-than", "30d", "--not-accessed-for", "30d", "--delete"]
    log(run_shoal(*arguments, check=False).stderr[-300:])
    if wrong_names := set(names) ^ set(os.listdir(directory)):
        return f"the purge has wrongly removed or spared {len(wrong_names)} files, such as {min(wrong_names)}"

    for path in other_paths:
        os.remove(path)
    client = cluster.connect_client()
    for index in range(60):
        client.unlink(f"/large{index}")
    if not wait_until(lambda: not list_old_names(), 90):
        return f"{len(list_old_names())} access times are still old after space has returned"


run_test(check_promise)
