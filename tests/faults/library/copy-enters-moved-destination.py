"""DESTINATION is moved into SOURCE during `shoal cp`. The command must end. With --control, it is moved elsewhere."""
# Properties: seconds=15
import signal
import subprocess

from harness import IS_CONTROL, SHOAL, LocalCluster, require, require_timing, run_test, wait_until

DEPTH = 500


def check_copy():
    cluster = LocalCluster(3)
    client = cluster.connect_client()
    for depth in range(DEPTH + 1):
        require(client.mkdir("/source" + "/d" * depth, 0o755) == 0, "mkdir failed")
    suffix = "/d" * DEPTH
    command = [SHOAL, "cp", "--quiet", "--config", cluster.client_config, "shoal:/source", "shoal:/copy"]
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    require(wait_until(lambda: client.stat_path("/copy")[0] == 0, 60, 0), "the copy has not begun")
    process.send_signal(signal.SIGSTOP)
    moved_path = "/moved" if IS_CONTROL else f"/source{suffix}/copy"
    require(client.rename("/copy", moved_path, 0) == 0, "the rename failed")
    require_timing(client.stat_path(moved_path + suffix)[0] != 0, "the copy has finished")
    process.send_signal(signal.SIGCONT)

    def has_copied_itself():
        return client.stat_path(f"{moved_path}{suffix}/copy")[0] == 0

    require(wait_until(lambda: process.poll() is not None or has_copied_itself(), 120), "the copy makes no progress")
    if has_copied_itself():
        return "the copy has entered itself"
    return process.returncode != (0 if IS_CONTROL else 1) and f"exit_code={process.returncode}"


run_test(check_copy)
