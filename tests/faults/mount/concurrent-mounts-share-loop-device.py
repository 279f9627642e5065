"""300 mounts start concurrently on one host. Each must have its own file system, and receive SYNCFS.

With --control there are two.
"""
# Properties: seconds=20 cores=4 needs=loop linux=6.18
import concurrent.futures
import os

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, run_shoal, run_test

MOUNT_COUNT = 2 if IS_CONTROL else 300


def check_mounts():
    cluster = LocalCluster(3)

    def mount_volume(path):
        os.mkdir(path)
        run_shoal("mount", "--config", cluster.client_config, "-o", f"log_file={path}.log,connect_timeout=60s", path)
        return os.stat(path).st_dev

    paths = [f"{TEST_DIRECTORY}/mount{index}" for index in range(MOUNT_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        devices = set(pool.map(mount_volume, paths))
    if len(devices) != MOUNT_COUNT:
        return f"{MOUNT_COUNT} mounts have {len(devices)} devices"
    logs = [read_file(path + ".log").decode() for path in paths]
    return [text for text in logs if "sync and syncfs reach the mount" not in text]


run_test(check_mounts)
