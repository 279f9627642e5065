"""open and sendfile, seconds after another mount's append, must copy the whole file.

--control leaves out the stat of 9,000 other files between the append and the open.
"""
import os
import subprocess
import time

# Properties: seconds=100 timeout=175
from harness import IS_CONTROL, LocalCluster, compile_program, run_test

ROUND_COUNT, FILE_COUNT, OTHER_FILE_COUNT, THREAD_COUNT = 6, 300, 9000, 8


def list_violations():
    violations = []
    cluster = LocalCluster(3, mount_options="allow_other")
    program = compile_program("copy_files.cc")
    writer, reader, other_reader = (cluster.mount_volume() for _ in range(3))
    os.mkdir(f"{writer}/other")
    os.mkdir(f"{writer}/popular")
    for index in range(OTHER_FILE_COUNT):
        os.mknod(f"{writer}/other/{index}")
    names = [f"/popular/{index}" for index in range(FILE_COUNT)]
    deadline = time.monotonic() + 120
    for round_index in range(ROUND_COUNT):
        for name in names:
            with open(writer + name, "ab") as file:
                file.write(b"x" * 5000)
        time.sleep(1.1)
        if not IS_CONTROL:
            for name in os.listdir(f"{reader}/other"):
                os.stat(f"{reader}/other/{name}")
        for name in names:  # Makes the files popular.
            for mount in (writer, other_reader) * 5:
                os.stat(mount + name)
        arguments = [program, str(THREAD_COUNT), str(5000 * (round_index + 1)), *(reader + name for name in names)]
        lines = subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
        if lines:
            violations.append(f"round {round_index}: {len(lines)} of {FILE_COUNT} copies are short; {lines[0]}")
        if time.monotonic() > deadline:
            break
    return violations


run_test(list_violations)
