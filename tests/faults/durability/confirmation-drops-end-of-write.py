"""Two disks are restored to the middle of a large overwrite that was then acknowledged, and are confirmed. No other set
has seen the overwrite. The file must have one version, or give EIO.

With --control, no disk is restored.
"""
# Properties: seconds=25 needs=loop
import errno
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, require, require_timing, require_within, run_command, run_test
from harness.network import count_sent_bytes, create_client_namespace
from harness.restored_disk import confirm_snapshot, take_snapshot

FILE_SIZE = 24 * MIB
OLD_CONTENT, NEW_CONTENT = b"o" * FILE_SIZE, b"n" * FILE_SIZE


def overwrite_file(cluster, namespace):
    namespace.move_calling_thread()
    return cluster.connect_client().write_file("/file", NEW_CONTENT)


def check_file():
    cluster = Cluster("60s", capacity="256MiB")
    for name in ("s1", "s2"):
        cluster.create_disk(name, 384)
    cluster.create_volume(3)
    *restored_members, absent = (cluster[name] for name in ("s1", "s2", "s3"))
    require(cluster.connect_client().publish_file("/file", OLD_CONTENT) == 0, "shoal_publish failed")
    cluster.run_checked("fsck", "--require-all-replicas")
    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(*(node.name for node in cluster.list_store_members()))
    namespace = create_client_namespace("40mbit")
    overwrite = ThreadPoolExecutor(1).submit(overwrite_file, cluster, namespace)
    require_within(lambda: count_sent_bytes(namespace.prefix) > FILE_SIZE // 2, 30, "half of the overwrite")
    absent.process.send_signal(signal.SIGSTOP)
    cluster.stop_nodes("s1", "s2")
    require_timing(not overwrite.done(), "the overwrite has ended before the snapshot")
    for node in restored_members:
        take_snapshot(cluster.disks[node.name])
    absent.process.send_signal(signal.SIGCONT)
    for node in restored_members:
        node.start()
    require(overwrite.result() == 0, "the overwrite has failed")
    cluster.stop_nodes(*cluster.nodes)
    if not IS_CONTROL:
        run_command("mount", "-o", "loop", cluster.disks["s2"] + ".snapshot", cluster.disks["s2"])
    confirm_snapshot(cluster, 1, *restored_members, absent)
    content = cluster.connect_client().read_file("/file", FILE_SIZE)
    require_timing(content != OLD_CONTENT, "the snapshot has no part of the overwrite")
    if content not in (NEW_CONTENT, -errno.EIO):
        return f"the file mixes two versions: it has {content.count(b'n')} of {FILE_SIZE} new bytes"


run_test(check_file)
