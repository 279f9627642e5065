"""Rebuilds a wiped member while the segment reads of the other two fail for 8 s. No stored byte is damaged.
Then revives the set from the rebuilt member. With --control, no read fails.
"""
import glob
import signal
import subprocess
import time

# Properties: seconds=40
from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    log,
    make_content,
    publish_files,
    require,
    run_test,
    wait_until,
)

SIZE = 200_000


def inject_read_errors(cluster, node):
    path_filters = [argument for path in glob.glob(node.data_directory + "/segments/*") for argument in ("-P", path)]
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            *path_filters,
            "-e",
            "trace=pread64",
            "-e",
            "inject=pread64:error=ENOMEM",
            "-p",
            str(node.process.pid),
        ]
    )
    return tracer


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    paths = [f"/file-{index}" for index in range(20)]
    publish_files(cluster.connect_client(), paths, SIZE)
    members = cluster.list_nodes("server")
    rebuilt, *sources = members
    time.sleep(3)
    for node in members:  # Empties the blob caches.
        node.stop(signal.SIGTERM)
    for node in members:
        node.start()
    time.sleep(3)
    require(cluster.wait_until_healthy(), "the set is not healthy")

    tracers = [] if IS_CONTROL else [inject_read_errors(cluster, node) for node in sources]
    time.sleep(1)
    rebuilt.erase_disk()
    rebuilt.start()
    time.sleep(7)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    time.sleep(10)
    require(cluster.wait_until_healthy(), "the member is not rebuilt")
    cluster.run_admin("status", "--check", "--servers")
    log("fsck:", *cluster.run_admin("fsck", is_quiet=True).stdout.splitlines()[-1:])
    for node in members:
        stored = b"".join(node.read_segments())
        log(node.name, "stores the content of", sum(make_content(path, SIZE) in stored for path in paths), "files")

    for node in sources:
        node.erase_disk()
    for node in sources:
        node.start()
    require(
        wait_until(lambda: cluster.run_admin("revive-set", 1, "--dry-run", is_quiet=True).returncode == 0, 40, 1),
        "no revival",
    )
    cluster.run_admin("revive-set", 1, "--accept-data-loss")
    cluster.wait_until_healthy()
    counts = count_read_results(cluster, paths, SIZE)
    if counts != {"intact": len(paths)}:
        return f"the rebuilt member counted as a healthy replica, but its files are {counts}"


run_test(check_promise)
