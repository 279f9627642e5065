"""A busy snapshot mount is replaced by a live mount at the same path, and its process later gets SIGTERM.

Promise: on SIGTERM the process only ends its own mount (docs/mount.md), and a write "is saved once it is
acknowledged after `fsync`" (B1).

Trigger: `umount --lazy` of a snapshot mount that still serves a working directory, a new mount at that path, and
SIGTERM to the old process. It detaches the NEW mount. Jobs continue without an error, and write and sync their files
in the local directory below the mount point. With --control, the old process gets no signal.
"""
# Properties: seconds=10
import os
import signal
import subprocess

from harness import IS_CONTROL, Cluster, get_call_result, log, read_file, require, run_command, run_test, write_file


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    observer = cluster.add_mount("observer")
    cluster.run_checked("project", "create", "/genomes")
    cluster.run_checked("snapshot", "create", "/genomes", "monday")
    old_mount = cluster.add_mount("shoal", "project=/genomes,snapshot=monday")
    path = old_mount.path
    subprocess.Popen(["sleep", "600"], cwd=path)
    run_command("umount", "--lazy", path)
    new_mount = cluster.add_mount("shoal", "project=/genomes")
    write_file(f"{path}/earlier", b"earlier")
    require(old_mount.process.poll() is None, "the old mount process has ended although its file system is in use")
    if not IS_CONTROL:
        old_mount.process.send_signal(signal.SIGTERM)
        log(f"the old mount process exited with {old_mount.process.wait(60)}")

    with open(f"{path}/result", "wb", buffering=0) as file:
        file.write(b"result")
        os.fsync(file.fileno())
    is_mounted = f" {path} ".encode() in read_file("/proc/self/mounts")
    outcome = get_call_result(read_file, f"{observer.path}/genomes/result")
    if not is_mounted or outcome != "success":
        return (
            f"SIGTERM to the snapshot's process removed the new mount: {is_mounted=}, its exit code is "
            f"{new_mount.process.poll()}, and reading a file that was then written and synced gives {outcome} elsewhere"
        )


run_test(check_promise)
