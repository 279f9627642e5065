"""While a process on another mount executes a program, changes of its content must fail with ETXTBSY. They must succeed
as soon as that process has ended.

With --control they use the same mount.
"""
# Properties: seconds=10 timeout=170
import os
import shutil
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, read_file, run_test

PROGRAM_PATH = shutil.which("bash")


def write_content(path, flags, offset=0):
    with open(os.open(path, os.O_WRONLY | flags), "wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"changed", offset)


def list_violations():
    cluster = LocalCluster(3)
    executed_path = cluster.mount_volume("first") + "/bash"
    changed_path = executed_path if IS_CONTROL else cluster.mount_volume("second") + "/bash"
    content = read_file(PROGRAM_PATH)
    changes = {
        "O_TRUNC": lambda: write_content(changed_path, os.O_TRUNC),
        "an overwrite": lambda: write_content(changed_path, 0),
        "an overwrite of the last chunk": lambda: write_content(changed_path, 0, len(content) - 10),
        "an append": lambda: write_content(changed_path, os.O_APPEND),
    }
    violations = []
    shutil.copy(PROGRAM_PATH, changed_path)
    # The mount's watch is at first unlogged, and later logged or leased.
    for delay_seconds in (0, 4):
        job = subprocess.Popen([executed_path, "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.readline()
        time.sleep(delay_seconds)
        for name, change in changes.items():
            if (result := get_call_result(change)) != "ETXTBSY":
                violations.append(f"{name} of a running program gave {result}: {delay_seconds=}")
        job.communicate(b"\n", timeout=30)
        if job.returncode != 0 or read_file(changed_path) != content:
            return violations + [f"the program has changed: exit_code={job.returncode}"]
    for _ in range(20):
        subprocess.run([executed_path, "-c", ":"], check=True)
        if (result := get_call_result(shutil.copy, PROGRAM_PATH, changed_path)) != "success":
            violations.append(f"the copy after the program's end gave {result}")
    return violations


run_test(list_violations)
