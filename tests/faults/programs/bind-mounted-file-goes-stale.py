"""A file is bind-mounted, as for a container. `sed -i` then replaces its name."""
# Properties: seconds=60 timeout=170
import os
import pathlib
import subprocess
import time

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, make_user_directory, run_test


def test_bind_mount():
    cluster = LocalCluster(3, mount_options="allow_other")
    local_directory = make_user_directory()
    source = pathlib.Path(make_user_directory(cluster.mount_volume("first")), "settings")
    local_source = pathlib.Path(local_directory, "settings")
    target, local_target = (pathlib.Path(TEST_DIRECTORY, name) for name in ("target", "local_target"))
    for source_path, target_path in ((source, target), (local_source, local_target)):
        source_path.write_text("old\n")
        target_path.touch()
        subprocess.run(["mount", "--bind", source_path, target_path], check=True)
        if not IS_CONTROL:
            subprocess.run(["sed", "-i", "s/old/new/", source_path], check=True)
    start_time = time.monotonic()
    for pause in (10, 45):
        time.sleep(pause)
        if local_target.read_text() != "old\n":
            raise RuntimeError("the bind mount of the local file has changed")
        try:
            content = target.read_text()
        except OSError as error:
            content = os.strerror(error.errno)
        if content != "old\n":
            return f"after {time.monotonic() - start_time:.0f} s the bind mount gives: {content}"
    return None


run_test(test_bind_mount)
