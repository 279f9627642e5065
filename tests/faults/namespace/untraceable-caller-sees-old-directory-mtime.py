"""A caller outside its mount's PID namespace reads the mtime of a wide directory after each create by another client.
With --control the mount runs in the caller's namespace. With --overlay it does too, but the caller uses overlayfs.
"""
# Properties: seconds=10 timeout=170 variant=overlay
import os
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, require_within, run_command, run_test

USES_OVERLAY = "--overlay" in sys.argv


def list_violations():
    cluster = LocalCluster(6, mount_options="allow_other")
    writer = cluster.connect_client(raises_errors=True)
    writer.mkdir("/wide", 0o755)
    for index in range(2100):
        writer.publish_file(f"/wide/file{index}")
    root = cluster.mount_volume(prefix=[] if IS_CONTROL or USES_OVERLAY else ["unshare", "-p", "-f"])
    if USES_OVERLAY:
        os.mkdir(overlay := TEST_DIRECTORY + "/overlay")
        run_command("mount", "-t", "overlay", "-o", f"lowerdir={root}:{overlay}", "overlay", overlay)
        root = overlay
    path = root + "/wide"
    require_within(lambda: os.stat(path).st_nlink == 1, 60, "the directory is wide")
    for index in range(200):
        writer.mkdir(f"/wide/new{index}", 0o755)
        if os.stat(path).st_mtime_ns < writer.get_times(f"/wide/new{index}")[0]:
            return [f"the mtime lacks create {index}"]
    return []


run_test(list_violations)
