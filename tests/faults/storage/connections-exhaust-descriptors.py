"""More clients than a server has descriptors may be delayed, but must not make the servers exit."""
# Properties: seconds=40 cores=2
import collections
import subprocess
import time

from harness import IS_CONTROL, SHOAL, Cluster, log, run_test

DESCRIPTOR_LIMIT = 1024


def test_descriptor_limit():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT * (8 if IS_CONTROL else 1)}"]
    cluster.create_volume(3, get_prefix=lambda node: prefix)
    bench = subprocess.Popen(
        [
            SHOAL,
            "bench",
            "publish",
            "--config",
            cluster.client_config,
            "--threads",
            "2",
            "--clients",
            "1100",
            "--separate-connections",
            "--duration",
            "30s",
            "--rate",
            "500",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    exit_counts = collections.Counter()
    try:
        for _ in range(15):
            time.sleep(2)  # RestartSec of the systemd unit.
            for name in cluster.server_names:
                if cluster[name].process.poll() is not None:
                    log(name, cluster[name].read_log().splitlines()[-1])
            exit_counts.update(cluster.restart_exited_nodes().keys())
    finally:
        bench.kill()
        bench.wait()
    if exit_counts:
        return f"servers exited within 30 s: exit_counts={dict(exit_counts)}"


run_test(test_descriptor_limit)
