"""A program finishes writing a data file, writes its index, and then closes the data file. make compares them."""
# Properties: seconds=20 timeout=170
import os
import pathlib
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, make_user_directory, run_test

FILE_COUNT = 20


def count_outdated_indexes(writing_directory, checking_directory, syncs_first):
    pathlib.Path(writing_directory, "Makefile").write_text("%.index: %.data ; touch $@\n")
    outdated_count = 0
    for number in range(FILE_COUNT):
        with open(f"{writing_directory}/{number}.data", "wb", buffering=0) as output:
            for _ in range(5):
                output.write(b"record\n")
            if syncs_first:
                os.fsync(output.fileno())
            time.sleep(0.2)
            pathlib.Path(writing_directory, f"{number}.index").write_text("5 records\n")
        exit_code = subprocess.run(["make", "-q", f"{number}.index"], cwd=checking_directory, timeout=30).returncode
        if exit_code not in (0, 1):
            raise RuntimeError(f"make exited with {exit_code}")
        outdated_count += exit_code
    return outdated_count


def test_order():
    cluster = LocalCluster(3, mount_options="allow_other")
    local_directory = make_user_directory()
    first, second = make_user_directory(cluster.mount_volume("first")), make_user_directory(
        cluster.mount_volume("second")
    )
    local_count = count_outdated_indexes(local_directory, local_directory, IS_CONTROL)
    actual_count = count_outdated_indexes(first, second, IS_CONTROL)
    return actual_count > local_count and (
        f"make finds {actual_count} of {FILE_COUNT} indexes older than their data; on the local disk {local_count}"
    )


run_test(test_order)
