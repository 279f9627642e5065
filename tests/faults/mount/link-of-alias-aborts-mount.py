"""A third hard link to a file that was just read under its first name aborts the mount process."""
# Properties: seconds=20 timeout=170
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, compile_program, log, run_test


def start_cluster():
    compile_program("uring_link.c", "-luring")
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("without_ptrace", prefix=["setpriv", "--bounding-set", "-sys_ptrace"])
    cluster.add_mount("default")
    cluster.add_mount("own_pid_namespace", prefix=["unshare", "-p", "-f"])
    return cluster


def check_promise(cluster):
    # The control uses the name that it has just looked up as the link's source.
    first_name = "b" if IS_CONTROL else "a"
    read_file = f"for i in $(seq 20); do cat {first_name} >/dev/null; done"
    commands = [
        f"{read_file}; ln b c",
        f"{read_file}; {TEST_DIRECTORY}/uring_link b c",
        (
            f"{sys.executable} -c \"import os; [os.stat('.') for _ in range(20)]; "
            f"os.open('{first_name}', os.O_PATH); os.link('b', 'c')\""
        ),
    ]
    abort_count = 0
    for mount, command in zip(cluster.mounts, commands):
        for attempt in range(3):
            directory = f"{mount.path}/{os.path.basename(mount.path)}-{attempt}"
            script = f"mkdir {directory} && cd {directory} && echo x >a && ln a b && sleep 1.5 && {{ {command}; }}"
            result = subprocess.run(["timeout", "30", "bash", "-c", script], capture_output=True, text=True)
            if result.returncode != 0:
                break
        time.sleep(0.5)
        is_serving = subprocess.run(["timeout", "20", "ls", mount.path], capture_output=True).returncode == 0
        abort_count += not is_serving
        log(f"{os.path.basename(mount.path)}: exit code {result.returncode}, mount is serving: {is_serving}")
        log("  stderr:", result.stderr.splitlines()[-1:], "\n  log:", mount.read_log().splitlines()[1:])
    return abort_count != 0


run_test(check_promise, start_cluster())
