"""A file is read after another mount's chmod, while an unrelated call in the mount's root is slow."""
# Properties: seconds=20 timeout=170
import os
import pathlib
import subprocess
import time

from slow_root_call import start_slow_removal

from harness import LocalCluster, become_user, make_user_directory, run_test


def test_read():
    cluster = LocalCluster(3, mount_options="allow_other")
    first, second, _ = (make_user_directory(cluster.mount_volume(name)) for name in ("first", "second", "third"))
    pathlib.Path(first, "data").write_text("content")
    os.chmod(first + "/data", 0o644)

    removal = start_slow_removal(cluster, first)

    os.chmod(second + "/data", 0o664)
    start_time = time.monotonic()
    result = subprocess.run(
        ["cat", "data"], cwd=first, preexec_fn=become_user, capture_output=True, text=True, timeout=60
    )
    elapsed = time.monotonic() - start_time
    removal.wait(40)
    return result.stdout != "content" and f"cat gave {(result.stdout + result.stderr).strip()!r} after {elapsed:.1f} s"


run_test(test_read)
