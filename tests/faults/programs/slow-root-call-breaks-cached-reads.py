"""A file is rewritten while a call in the mount's root is slow. Long afterwards, programs copy the file."""
# Properties: seconds=40 timeout=170
import pathlib
import shutil
import subprocess
import time

from slow_root_call import start_slow_removal

from harness import LocalCluster, become_user, log, make_user_directory, run_test

CONTENT = b"n" * 200_000
# The job keeps its input open, reads its size once, and computes for 40 s.
JOB = """
import os, sys, time
source = open("data", "rb")
print(flush=True)
sys.stdin.readline()
os.fstat(source.fileno())
print(flush=True)
deadline = time.monotonic() + 40
while time.monotonic() < deadline:
    pass
"""
# Unlike `read`, these use the page cache.
CACHED_READERS = (
    "import os, sys; sys.exit(os.sendfile(os.memfd_create('copy'), os.open('data', 0), 0, 1 << 20) != 200_000)",
    "import mmap, os, sys; sys.exit(mmap.mmap(os.open('data', 0), 0, mmap.MAP_PRIVATE)[:] != b'n' * 200_000)",
)


def test_copies():
    cluster = LocalCluster(3, mount_options="allow_other")
    local_directory = make_user_directory()
    first = make_user_directory(cluster.mount_volume("first"))
    second = make_user_directory(cluster.mount_volume("second"))
    cluster.mount_volume("third")
    pathlib.Path(second, "data").write_bytes(b"o" * 100_000)
    shutil.copyfile(first + "/data", local_directory + "/old")  # It uses sendfile, which fills the page cache.
    job = subprocess.Popen(
        ["/usr/bin/python3", "-c", JOB],
        cwd=first,
        preexec_fn=become_user,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    job.stdout.readline()

    start_time = time.monotonic()
    removal = start_slow_removal(cluster, first)
    with open(second + "/data", "wb") as writer:
        removal.wait(40)
        log(f"the unrelated unlink returned within {time.monotonic() - start_time:.1f} s")
        time.sleep(5)
        job.stdin.write(b"\n")
        job.stdout.readline()
        writer.write(CONTENT)
    time.sleep(5)

    errors = []
    commands = [["cat", "data"], ["md5sum", "data"], ["cp", "data", local_directory]]
    commands += [["/usr/bin/python3", "-c", program] for program in CACHED_READERS]
    for command in commands:
        result = subprocess.run(command, cwd=first, preexec_fn=become_user, capture_output=True, text=True, timeout=60)
        if result.returncode != 0:
            errors.append(result.stderr.strip())
    job.kill()
    job.wait(10)
    log("after the job's end, the content is correct:", pathlib.Path(first, "data").read_bytes() == CONTENT)
    return errors and f"{len(errors)} of {len(commands)} programs failed to read a complete file: {errors}"


run_test(test_copies)
