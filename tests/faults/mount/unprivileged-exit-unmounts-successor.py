"""A mount without CAP_SYS_ADMIN gets SIGTERM, and its user replaces it before its fusermount3 has started.

The new mount must stay. A wrapper delays the old mount's fusermount3. With --control, the new mount starts after it.
With --unreadable-parent, the user may only search the parent directory. With --foreign, the new mount is not ShoalFS.
"""
# Properties: seconds=10 variant=unreadable-parent,foreign
import os
import shutil
import subprocess
import sys

from harness import IS_CONTROL, SHOAL, Cluster, read_file, require_within, run_command, run_test, wait_until, write_file
from harness.service_user import SERVICE_ID, SERVICE_PREFIX, add_service_mount

WRAPPER = """#!/bin/sh
if [ "$1" = -u ]; then
    echo > {0}/started
    while [ ! -e {0}/resume ]; do sleep 0.05; done
fi
exec {0}/fusermount3 "$@"
"""


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    os.mkdir(directory := cluster.directory + "/wrapper")
    os.chmod(directory, 0o777)
    write_file(fusermount := directory + "/fusermount3", b"")
    write_file(wrapper := directory + "/script", WRAPPER.format(directory).encode())
    os.chmod(wrapper, 0o755)
    run_command("mount", "--bind", shutil.which("fusermount3"), fusermount)
    run_command("mount", "--bind", wrapper, shutil.which("fusermount3"))
    old_mount = add_service_mount(cluster, "allow_other")
    path = old_mount.path
    if "--unreadable-parent" in sys.argv:
        os.chmod(os.path.dirname(path), 0o711)

    def is_mounted():
        return f" {path} ".encode() in read_file("/proc/self/mounts")

    def finish_old_mount():
        write_file(directory + "/resume", b"")
        old_mount.process.wait(60)

    require_within(lambda: " serves " in old_mount.read_log(), 30, "the old mount serves")
    old_mount.process.terminate()
    require_within(lambda: os.path.exists(directory + "/started"), 30, "the old mount has started fusermount3")
    run_command(*SERVICE_PREFIX, fusermount, "-uz", path)
    if IS_CONTROL:
        finish_old_mount()
    command = [*SERVICE_PREFIX, SHOAL, "mount", "--config", cluster.client_config, "-o", "allow_other", path]
    if "--foreign" in sys.argv:
        options = f"fd=3,rootmode=40000,user_id={SERVICE_ID},group_id={SERVICE_ID}"
        command = ["sh", "-c", f"mount -i -t fuse -o {options} foreign {path} 3<>/dev/fuse"]
    new_mount = subprocess.Popen(command)
    wait_until(lambda: new_mount.poll() is not None, 3)
    finish_old_mount()
    if (exit_code := new_mount.wait(60)) != 0:
        return f"the new mount gave {exit_code=}"
    return not is_mounted() and "the exit of the old mount has detached the new one"


run_test(check_promise)
