"""Another mount renames the working directory of a process that its mount may not trace.

With --control the mount keeps CAP_SYS_PTRACE.
"""
import os

# Properties: seconds=40
from harness import IS_CONTROL, LocalCluster, log, run_command, run_test, write_file


def test_getcwd():
    cluster = LocalCluster(3)
    remote = cluster.mount_volume("remote", "allow_other")
    local = cluster.mount_volume(
        "local", "allow_other", prefix=[] if IS_CONTROL else ["setpriv", "--bounding-set", "-sys_ptrace"]
    )
    write_file(remote + "/home/old/input", b"content\n")
    run_command("chown", "-R", "1000:1000", remote + "/home")
    paths = run_command(
        "sh",
        "-ec",
        f"""cd {local}/home/old; cat input >/dev/null; mv {remote}/home/old {remote}/home/new
        for index in $(seq 18); do cat input >/dev/null; touch output; /bin/pwd -P; sleep 2; done""",
        user=1000,
        group=1000,
        extra_groups=[],
    ).stdout.split()
    log([os.path.basename(path) for path in paths])
    stale_count = sum(path != local + "/home/new" for path in paths)
    return stale_count and f"getcwd gave the old path in {stale_count} of {len(paths)} calls, 2 s apart"


run_test(test_getcwd)
