"""Outside a test cluster, both kinds of server must refuse ext4 without a journal, and start once it has one."""
# Properties: seconds=10 needs=loop
import os
import signal

from harness import Cluster, count_read_results, publish_files, run_command, run_test, wait_until

NAMES = ["c1", "s1"]


def restart_with_feature(cluster, feature):
    for name in NAMES:
        cluster[name].stop(signal.SIGTERM)
        path = cluster.disks[name]
        run_command("umount", path)
        run_command("tune2fs", "-O", feature, path + ".img")
        run_command("mount", "-o", "loop", path + ".img", path)
        cluster[name].start()


def check_servers():
    cluster = Cluster(capacity=None)
    for name in NAMES:
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), ["/file"])
    del os.environ["SHOAL_TEST_CLUSTER"]
    restart_with_feature(cluster, "^has_journal")
    for node in (cluster[name] for name in NAMES):
        wait_until(lambda: not node.is_running(), 20)
        if node.process.poll() != 2 or "ext4 without a journal" not in node.read_log():
            return f"{node.name} does not refuse the file system: exit_code={node.process.poll()}"
    restart_with_feature(cluster, "has_journal")
    if not cluster.wait_until_healthy() or count_read_results(cluster, ["/file"]) != {"intact": 1}:
        return "the volume does not recover with a journal"
    return cluster.run_admin("fsck").returncode != 0 and "a server is out of service although it has a journal"


run_test(check_servers)
