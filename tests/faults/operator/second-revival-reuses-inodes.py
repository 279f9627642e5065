"""Revives a set twice. The second survivor was stopped before the first change after the first revival.

With --control, it is stopped after that change.
"""
import signal
import time

# Properties: seconds=10
from harness import IS_CONTROL, Cluster, log, make_content, require, run_test, wait_until


def revive_from(cluster, survivor):
    lost_names = [name for name in cluster.get_set(1)["servers"] if name != survivor]
    for name in lost_names:
        cluster[name].stop()
    for name in lost_names:
        cluster[name].erase_disk()
        cluster[name].start()
    if not cluster[survivor].is_running():
        cluster[survivor].start()
    require(
        wait_until(
            lambda: cluster.run_admin("revive-set", 1, "--accept-data-loss", is_quiet=True).returncode == 0, 40, 1
        ),
        "no revival",
    )
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("fsck")


def create_files(cluster, prefix):
    client = cluster.connect_client()
    paths = [f"/{prefix}{index}" for index in range(20)]
    require(all(client.publish_file(path, make_content(path, 4096)) == 0 for path in paths), "publish failed")
    paths_by_inode = {client.get_inode_number(path): path for path in paths}
    client.disconnect()
    return paths_by_inode


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    create_files(cluster, "first")
    time.sleep(1)
    revive_from(cluster, "s1")
    if IS_CONTROL:
        create_files(cluster, "replicated")
        time.sleep(1)
    cluster["s2"].stop(signal.SIGTERM)
    lost_files = create_files(cluster, "lost")
    revive_from(cluster, "s2")
    new_files = create_files(cluster, "new")
    reused_numbers = sorted(lost_files.keys() & new_files.keys())
    for number in reused_numbers[:3]:
        log(f"inode {number} was {lost_files[number]}, and is now {new_files[number]}")
    if reused_numbers:
        return f"{len(reused_numbers)} of {len(new_files)} new files have the inode number of a lost file"


run_test(check_promise)
