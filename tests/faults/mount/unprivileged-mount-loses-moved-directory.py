"""Another mount moves a job's working directory within its owner's 0700 home. The job's mount may not search that
home.

With --control the job's mount also has CAP_DAC_READ_SEARCH.
"""
import os

# Properties: seconds=30
from harness import IS_CONTROL, LocalCluster, run_command, run_test, write_file


def test_move():
    cluster = LocalCluster(3)
    remote = cluster.mount_volume("remote", "allow_other")
    capabilities = "-all,+sys_admin" + (",+dac_read_search" if IS_CONTROL else "")
    local = cluster.mount_volume("local", "allow_other", prefix=["setpriv", "--bounding-set", capabilities])
    write_file(remote + "/home/job/input", b"content\n")
    os.mkdir(remote + "/home/running")
    run_command("chown", "-R", "1000:1000", remote + "/home")
    os.chmod(remote + "/home", 0o700)
    result = run_command(
        "sh",
        "-c",
        f"""cd {local}/home/job && cat input && mv {remote}/home/job {remote}/home/running/ || exit 99
        for delay in 0 2 18; do sleep $delay; cat input && touch output && exit 0; done; exit 1""",
        user=1000,
        group=1000,
        extra_groups=[],
        check=False,
    )
    print(result.stdout + result.stderr, end="")
    assert result.returncode in (0, 1)
    return result.returncode and "calls in the moved working directory still fail 20 s after the rename"


run_test(test_move)
