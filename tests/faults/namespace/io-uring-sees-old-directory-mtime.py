"""io_uring reads the mtime of a wide directory after each create by another client. With --control, stat does."""
# Properties: seconds=10 timeout=170
import os

from harness import IS_CONTROL, LocalCluster, compile_program, require_within, run_command, run_test


def check_times():
    program = compile_program("uring_stat.c", "-luring")
    cluster = LocalCluster(6)
    writer = cluster.connect_client(raises_errors=True)
    writer.mkdir("/wide", 0o755)
    for index in range(2100):
        writer.publish_file(f"/wide/file{index}")
    path, reference_path = (cluster.mount_volume() + "/wide" for _ in range(2))
    require_within(lambda: os.stat(path).st_nlink == 1, 60, "the directory is wide")
    for index in range(50):
        writer.mkdir(f"/wide/new{index}", 0o755)
        actual_time = os.stat(path).st_mtime_ns if IS_CONTROL else int(run_command(program, path).stdout)
        if actual_time != (expected_time := os.stat(reference_path).st_mtime_ns):
            return f"after create {index}, mtime={actual_time} but expected {expected_time}"
    return None


run_test(check_times)
