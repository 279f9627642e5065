"""A server whose index has one flipped bit in the file CURRENT must be rebuilt when it restarts."""
# Properties: seconds=40
import glob
import os
import signal
import time

from harness import IS_CONTROL, Cluster, log, run_test


def test_rebuild():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    for index in range(50):
        client.publish_file(f"/file-{index}", os.urandom(4096))
    cluster["s1"].stop(signal.SIGTERM)
    # The control run flips a bit in another file of the same index.
    path = max(glob.glob(f"{cluster['s1'].data_directory}/index-*/{'MANIFEST-*' if IS_CONTROL else 'CURRENT'}"))
    with open(path, "r+b") as file:
        content = bytearray(file.read())
        content[-3] ^= 1
        file.seek(0)
        file.write(content)
    cluster["s1"].start()
    exit_count = 0
    for _ in range(10):
        time.sleep(2)  # RestartSec of the systemd unit.
        last_line = cluster["s1"].read_log().splitlines()[-1]
        exit_count += len(cluster.restart_exited_nodes())
    log(last_line)
    if not cluster.wait_until_healthy(10):
        return f"the server is not rebuilt: exit_count={exit_count} health={cluster.get_status().get('health')}"


run_test(test_rebuild)
