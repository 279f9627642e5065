"""A file is read after another mount's chmod, while an unrelated call in the mount's root is slow."""
# Properties: seconds=20 timeout=170
import os
import pathlib
import signal
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, become_user, make_user_directory, run_test


def test_read():
    cluster = LocalCluster(3, mount_options="allow_other")
    first, second, third = (make_user_directory(cluster.mount_volume(name)) for name in ("first", "second", "third"))
    pathlib.Path(first, "data").write_text("content")
    os.chmod(first + "/data", 0o644)

    # A host fails while it writes a log in the volume's root. Removing that log waits for its write lease.
    script = "for ((line = 0; line < 600; ++line)); do echo $line; read -t 0.1; done > unrelated.log 2> /dev/null"
    subprocess.Popen(["bash", "-c", script], cwd=os.path.dirname(third), stdin=subprocess.PIPE)
    time.sleep(2.3)
    if not IS_CONTROL:
        cluster.get_mount("third").process.send_signal(signal.SIGKILL)
    removal = subprocess.Popen(["unlink", "unrelated.log"], cwd=os.path.dirname(first))
    time.sleep(0.3)

    os.chmod(second + "/data", 0o664)
    start_time = time.monotonic()
    result = subprocess.run(
        ["cat", "data"], cwd=first, preexec_fn=become_user, capture_output=True, text=True, timeout=60
    )
    elapsed = time.monotonic() - start_time
    removal.wait(40)
    return result.stdout != "content" and f"cat gave {(result.stdout + result.stderr).strip()!r} after {elapsed:.1f} s"


run_test(test_read)
