"""Outside a test cluster, both kinds of server must refuse overlayfs, which hides ext4 without a journal."""
# Properties: seconds=10 needs=loop
import os
import signal

from harness import Cluster, run_command, run_test, wait_until

NAMES = ["c1", "s1"]


def mount_overlay(path):
    run_command("umount", path)
    run_command("tune2fs", "-O", "^has_journal", path + ".img")
    run_command("mount", "-o", "loop", path + ".img", path)
    layers = ("lower", "upper", "work")
    for name in (*layers, "merged"):
        os.mkdir(f"{path}/{name}")
    options = ",".join(f"{name}dir={path}/{name}" for name in layers)
    run_command("mount", "-t", "overlay", "-o", options, "overlay", path + "/merged")
    return path + "/merged"


def check_servers():
    cluster = Cluster(capacity=None)
    for name in NAMES:
        cluster.create_disk(name, 256)
        cluster.disks[name] = mount_overlay(cluster.disks[name])
    cluster.create_volume(3)
    del os.environ["SHOAL_TEST_CLUSTER"]
    for node in (cluster[name] for name in NAMES):
        node.stop(signal.SIGTERM)
        node.start()
        wait_until(lambda: not node.is_running(), 20)
        if node.process.poll() != 2 or "overlayfs" not in node.read_log().splitlines()[-1]:
            return f"{node.name} does not refuse the file system: exit_code={node.process.poll()}"
    return None


run_test(check_servers)
