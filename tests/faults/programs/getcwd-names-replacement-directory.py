"""Another mount removes a job's working directory, and creates a new directory with the same name."""
# Properties: seconds=60 timeout=170
import os
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, become_user, make_user_directory, run_test

JOB = """
import os, sys
for _ in sys.stdin:
    try:
        print(os.getcwd(), flush=True)
    except FileNotFoundError:
        print("ENOENT", flush=True)
"""


def test_working_directory():
    cluster = LocalCluster(3, mount_options="allow_other")
    first, second = make_user_directory(cluster.mount_volume("first")), make_user_directory(
        cluster.mount_volume("second")
    )
    os.mkdir(first + "/job")
    job = subprocess.Popen(
        ["/usr/bin/python3", "-c", JOB],
        cwd=first + "/job",
        preexec_fn=become_user,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )

    def query_path():
        job.stdin.write(b"\n")
        return job.stdout.readline().decode().strip()

    if query_path() != first + "/job":
        raise RuntimeError("the job did not start in its directory")
    removing_directory = first if IS_CONTROL else second
    os.rmdir(removing_directory + "/job")
    os.mkdir(removing_directory + "/job")
    time.sleep(50)
    path = query_path()
    return path != "ENOENT" and f"50 s after the removal, getcwd gives {path}; expected ENOENT"


run_test(test_working_directory)
