"""stat of a wide directory must show a completed mkdir, also while a symbolic link before the last name of its path is
replaced. Every other link leads to another parent. With --control, another link is replaced.
"""
# Properties: seconds=10
import itertools
import multiprocessing
import os

from harness import IS_CONTROL, Cluster, publish_files, require, require_within, run_test

WIDENING_THRESHOLD, STAT_COUNT = 16, 300


def replace_link(path):
    for target in itertools.cycle(["second", "first"]):
        os.symlink(target, path + ".new")
        os.rename(path + ".new", path)


def check_times():
    cluster = Cluster("60s")
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--spares", 0, "--widening-threshold", WIDENING_THRESHOLD)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    root = cluster.mount_volume()
    for name in ("first", "second"):
        os.makedirs(f"{root}/{name}/outputs")
    os.symlink("first", root + "/latest")
    multiprocessing.Process(target=replace_link, args=(root + ("/other" if IS_CONTROL else "/latest"),)).start()
    writer = cluster.connect_client(raises_errors=True)
    publish_files(writer, [f"/first/outputs/file{index}" for index in range(4 * WIDENING_THRESHOLD)], size=1)
    require_within(lambda: cluster.locate_path("/first/outputs")["wide_directory"], 60, "the widening")
    inode_number = os.stat(root + "/first/outputs").st_ino
    for index in range(STAT_COUNT):
        writer.mkdir(path := f"/first/outputs/new{index}", 0o755)
        status = os.stat(root + "/latest/outputs")
        if status.st_ino == inode_number and status.st_mtime_ns < writer.get_times(path)[0]:
            return f"the mtime precedes the last mkdir in round {index}"


run_test(check_times)
