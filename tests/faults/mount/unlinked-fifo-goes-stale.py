"""An open FIFO that has been unlinked gives ESTALE after the servers' grace period, with no fault."""
# Properties: seconds=70 timeout=170
import subprocess

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, log, run_test

REMOVAL = "true" if IS_CONTROL else "rm queue"
SCRIPT = f"""set -e; mkfifo queue; exec 3<>queue; {REMOVAL}
for round in $(seq 50); do
  sleep 1; echo "second $round"
  cat <<<token >&3
  grep -m 1 token <&3 >/dev/null
  echo token >/dev/fd/3; read -r -u 3
done"""


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    return cluster


def check_promise(cluster):
    processes = [
        subprocess.Popen(
            ["timeout", "120", "bash", "-c", SCRIPT],
            cwd=directory,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        for directory in (TEST_DIRECTORY, cluster.mounts[0].path)
    ]
    for label, process in zip(("local file system", "mount"), processes):
        log(f"{label}: {process.communicate()[0].splitlines()[-2:]}, exit code {process.returncode}")
    if processes[0].returncode != 0:
        raise RuntimeError("the script fails on the local file system")
    return processes[1].returncode != 0


run_test(check_promise, start_cluster())
