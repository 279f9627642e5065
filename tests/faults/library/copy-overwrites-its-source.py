"""Runs `shoal cp --overwrite data/run data`, where data/run has a subdirectory that is also named run.

With --control that subdirectory has another name.
"""
import os

# Properties: seconds=20
from harness import IS_CONTROL, LocalCluster, log, read_file, run_shoal, run_test, write_file

DIRECTORY_COUNT = 600


def list_contents(root):
    return {read_file(f"{path}/{name}") for path, _, names in os.walk(root) for name in names}


def test_copy():
    cluster = LocalCluster(3)
    mount = cluster.mount_volume("mount")
    inner_name = "rerun" if IS_CONTROL else "run"
    for index in range(DIRECTORY_COUNT):
        write_file(f"{mount}/data/run/sample-{index}/reads", b"outer %d" % index)
        write_file(f"{mount}/data/run/{inner_name}/sample-{index}/reads", b"inner file %d" % index)
    expected = list_contents(mount)
    result = run_shoal("cp", "--overwrite", mount + "/data/run", mount + "/data", check=False)
    replaced_count = len(expected - list_contents(mount + "/data/run"))
    lost_count = len(expected - list_contents(mount))
    log(f"exit_code={result.returncode} {result.stdout}{result.stderr[:300]}".strip())
    if lost_count:
        return (
            f"exit_code={result.returncode}; {replaced_count} source files were replaced, and the content of "
            f"{lost_count} is nowhere in the volume"
        )


run_test(test_copy)
