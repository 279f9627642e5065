"""Runs two `shoal cp --resume` from a volume to one directory of the host, and compares every named file.

With --control the second command starts after the first has ended.
"""
import os
import shutil
import subprocess

# Properties: seconds=30
from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, log, read_file, run_shoal, run_test, write_file

FILE_COUNT = 300
ROUND_COUNT = 100


def test_copies():
    cluster = LocalCluster(6)
    contents = {f"file-{index}": b"%d" % index * 50 for index in range(FILE_COUNT)}
    for name, content in contents.items():
        write_file(f"{TEST_DIRECTORY}/source/{name}", content)
    run_shoal("cp", "--config", cluster.client_config, TEST_DIRECTORY + "/source", "shoal:/source")
    failed_count = unreported_count = 0
    for round_index in range(ROUND_COUNT):
        copy = f"{TEST_DIRECTORY}/copy-{round_index}"
        processes = []
        for _ in range(2):
            processes.append(
                subprocess.Popen(
                    [SHOAL, "cp", "-q", "--resume", "--config", cluster.client_config, "shoal:/source", copy],
                    stderr=subprocess.DEVNULL,
                )
            )
            if IS_CONTROL:
                processes[-1].wait(60)
        exit_codes = [process.wait(60) for process in processes]
        sizes = [
            os.path.getsize(f"{copy}/{name}")
            for name in os.listdir(copy)
            if name in contents and read_file(f"{copy}/{name}") != contents[name]
        ]
        if sizes:
            failed_count += 1
            unreported_count += 0 in exit_codes
            log(f"round {round_index}: exit_codes={exit_codes}, {len(sizes)} wrong files, sizes={set(sizes)}")
        shutil.rmtree(copy)
    if failed_count:
        return (
            f"{failed_count} of {ROUND_COUNT} rounds left incomplete files under their final names; "
            f"in {unreported_count} of them a command exited with 0"
        )


run_test(test_copies)
