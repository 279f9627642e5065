"""With one client and no concurrency, overwriting an appended record fails with EBUSY.

With --control: only pwrite from a caller that the mount may trace.
"""
import subprocess

# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, compile_program, log, run_test


def start_cluster():
    compile_program("overwrite.c", "-luring")
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("default")
    cluster.add_mount("without_ptrace", prefix=["setpriv", "--bounding-set", "-sys_ptrace"])
    return cluster


def check_promise(cluster):
    cases = [("default", "pwrite")] + ([] if IS_CONTROL else [("default", "uring"), ("without_ptrace", "pwrite")])
    failure_count = 0
    for name, method in cases:
        command = ["timeout", "30", TEST_DIRECTORY + "/overwrite", f"{TEST_DIRECTORY}/{name}/{name}-{method}", method]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode > 1:
            raise RuntimeError(f"overwrite exited with {result.returncode}")
        log(f"mount {name}, {method}: {result.stdout.strip()}")
        failure_count += result.returncode
    return failure_count != 0


run_test(check_promise, start_cluster())
