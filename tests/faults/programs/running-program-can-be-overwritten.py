"""cp overwrites a program while a process on another mount executes it."""
# Properties: seconds=10 timeout=170
import shutil
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, become_user, make_user_directory, run_test


def test_overwrite():
    cluster = LocalCluster(3, mount_options="allow_other")
    first, second = make_user_directory(cluster.mount_volume("first")), make_user_directory(
        cluster.mount_volume("second")
    )

    def install_program(directory):
        return subprocess.run(["cp", shutil.which("bash"), directory], preexec_fn=become_user, timeout=30)

    install_program(first).check_returncode()
    job = subprocess.Popen(
        [first + "/bash", "-c", "ulimit -c 0; while ((SECONDS < 6)); do :; done"], preexec_fn=become_user
    )
    time.sleep(2)
    copy_exit_code = install_program(first if IS_CONTROL else second).returncode
    job_exit_code = job.wait(30)
    return (
        job_exit_code != 0 and f"cp of identical content exited with {copy_exit_code}, and the job with {job_exit_code}"
    )


run_test(test_overwrite)
