"""pwritev2 with RWF_APPEND must not overwrite a record that another mount has synced seconds earlier.

--control leaves out the stat of 9,000 other files between the two appends.
"""
import os
import subprocess
import time

# Properties: seconds=70 timeout=175
from harness import IS_CONTROL, LocalCluster, compile_program, run_test

ROUND_COUNT, FILE_COUNT, OTHER_FILE_COUNT, THREAD_COUNT = 7, 200, 9000, 4


def list_violations():
    cluster = LocalCluster(3, mount_options="allow_other")
    program = compile_program("append_records.cc")
    mount_a, mount_b, mount_c = (cluster.mount_volume() for _ in range(3))
    os.mkdir(f"{mount_a}/other")
    os.mkdir(f"{mount_a}/logs")
    for index in range(OTHER_FILE_COUNT):
        os.mknod(f"{mount_a}/other/{index}")
    names = [f"/logs/{index}" for index in range(FILE_COUNT)]
    deadline = time.monotonic() + 110
    for round_index in range(ROUND_COUNT):
        for name in names:
            with open(mount_a + name, "ab", buffering=0) as file:
                file.write(b"A;")
                os.fsync(file)
        time.sleep(1.1)
        if not IS_CONTROL:
            for name in os.listdir(f"{mount_b}/other"):
                os.stat(f"{mount_b}/other/{name}")
        for name in names:  # Makes the files popular.
            for mount in (mount_a, mount_c) * 5:
                os.stat(mount + name)
        subprocess.run([program, str(THREAD_COUNT), *(mount_b + name for name in names)], check=True)
        expected = b"A;B;" * (round_index + 1)
        contents = [open(mount_c + name, "rb").read() for name in names]
        if damaged := [content for content in contents if content != expected]:
            return [
                f"round {round_index}: {len(damaged)} of {FILE_COUNT} files differ; expected {expected}, actual"
                f" {damaged[0]}"
            ]
        if time.monotonic() > deadline:
            break
    return []


run_test(list_violations)
