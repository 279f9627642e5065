"""A revival loses files and directories whose names are on another set. A mount must be able to remove those names."""
# Properties: seconds=25
import errno
import os
import signal
import time

from harness import Cluster, publish_files, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    survivor, *lost_members = (cluster[name] for name in cluster.get_set(2)["servers"])
    time.sleep(2)
    survivor.stop(signal.SIGTERM)
    directories = [f"/directory-{index}" for index in range(32)]
    require(all(client.mkdir(path, 0o755) == 0 for path in directories), "mkdir failed")
    directory = next(path for path in directories if cluster.locate_path(path)["inode"]["set_id"] == 2)
    publish_files(client, [directory + "/file"])
    writer = cluster.mount_volume("writer")
    os.rename(writer + directory + "/file", writer + "/file")
    for node in lost_members:
        node.erase_disk()
    for node in (survivor, *lost_members):
        node.start()
    arguments = ["revive-set", 2, "--accept-data-loss"]
    require(wait_until(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 40, 1), "no revival")
    require(cluster.wait_until_healthy(), "the revived set is not healthy")

    mount_point = cluster.mount_volume("remover")
    for path, remove_name in ((mount_point + "/file", os.unlink), (mount_point + directory, os.rmdir)):
        try:
            return f"stat of the dangling name {path} gives {os.stat(path)}"
        except OSError as error:
            require(error.errno == errno.EIO, f"{path} does not dangle: {error}")
        try:
            remove_name(path)
        except OSError as error:
            return f"the removal of a dangling name failed: {error}"
        if os.path.basename(path) in os.listdir(mount_point):
            return f"{path} is listed after its removal"


run_test(check_promise)
