"""Revives a directory's home set from a member that was down when the directory became wide. Then publishes new files
there.

With --control, that member goes down after the widening.
"""
import signal
import time

# Properties: seconds=40
from harness import IS_CONTROL, Cluster, log, make_content, require, run_test, wait_until

FILE_COUNT = 2200  # The default widening threshold is 2,048.


def publish_files(client, prefix, count):
    paths = [f"/directory/{prefix}{index}" for index in range(count)]
    return [path for path in paths if client.publish_file(path, make_content(path, 1000)) == 0]


def check_promise():
    cluster = Cluster()
    cluster.create_volume(9)
    client = cluster.connect_client()
    require(client.mkdir("/directory", 0o755) == 0 and len(publish_files(client, "old", 10)) == 10, "publish failed")
    name_row = next(
        line for line in cluster.run_checked("locate", "/directory/old0").stdout.splitlines() if line.startswith("name")
    )
    home = cluster.get_set(int(name_row.split()[2]))
    survivor, *lost_nodes = (cluster[name] for name in home["servers"])
    if IS_CONTROL:
        publish_files(client, "replicated", FILE_COUNT)
    time.sleep(3)
    survivor.stop(signal.SIGTERM)
    require(len(publish_files(client, "lost", FILE_COUNT)) == FILE_COUNT, "publish failed")
    time.sleep(3)
    for node in lost_nodes:
        node.erase_disk()
    for node in [survivor, *lost_nodes]:
        node.start()
    arguments = ["revive-set", home["id"], "--accept-data-loss"]
    require(wait_until(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 40, 1), "no revival")
    require(cluster.wait_until_healthy(), "the revived set is not healthy")

    # No fault follows.
    acknowledged_paths = publish_files(cluster.connect_client(), "new", FILE_COUNT)
    time.sleep(3)
    reader = cluster.connect_client()
    missing_paths = [path for path in acknowledged_paths if reader.read_file(path, 2000) != make_content(path, 1000)]
    log(
        "acknowledged after the revival:",
        len(acknowledged_paths),
        "unreadable:",
        len(missing_paths),
        "health:",
        cluster.get_status()["health"],
    )
    if missing_paths:
        log(missing_paths[0], "gives", reader.read_file(missing_paths[0]))
        return f"{len(missing_paths)} of {len(acknowledged_paths)} files that were published after the revival are lost"


run_test(check_promise)
