"""If `safe-to-stop` approves a member, its set must go on committing without that member."""
# Properties: seconds=60 needs=loop
import contextlib
import os
import signal
import time

from harness import IS_CONTROL, MIB, Cluster, run_test


def fill_file_system(path):
    with open(path, "ab") as file:
        for step in (MIB, 4096):
            with contextlib.suppress(OSError):
                for _ in range(1024):
                    os.posix_fallocate(file.fileno(), os.path.getsize(path), step)


def test_stop_check():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 128)
    cluster.create_volume(3)
    client = cluster.connect_client("20s", raises_errors=True)
    client.publish_file("/file", b"content")
    leader = cluster.get_leader()
    full_follower, other_follower = (name for name in cluster.server_names if name != leader)
    for index in range(3000):
        if index % 20 == 0 and not IS_CONTROL:
            fill_file_system(f"{cluster.disks[full_follower]}/other-program.log")
        client.chmod("/file", 0o600 + index % 2)
        time.sleep(0.004)
    result = cluster.run_admin("safe-to-stop", other_follower)
    if (is_healthy := cluster.run_admin("status", "--check").returncode == 0) != IS_CONTROL:
        return f"status --check is wrong: is_healthy={is_healthy} is_disk_full={not IS_CONTROL}"
    if result.returncode != 0:
        return None
    cluster[other_follower].stop(signal.SIGTERM)
    try:
        client.unlink("/file")
    except OSError as error:
        return f"safe-to-stop approved {other_follower}, and the set commits nothing without it: {error}"


run_test(test_stop_check)
