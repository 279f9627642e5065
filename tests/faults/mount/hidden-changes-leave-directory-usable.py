"""A caller outside the mount's PID namespace renames and changes inodes that stay open, and another mount then does.
The mount must prove without /proc that the caller has applied its replies, or later calls fail with ESTALE.

With --unprivileged the mount may not search the directories, and only the caller changes them.
"""
# Properties: seconds=10 variant=unprivileged
import os
import sys

from harness import LocalCluster, log, run_command, run_test, write_file

IS_UNPRIVILEGED = "--unprivileged" in sys.argv


def list_violations():
    if IS_UNPRIVILEGED and [int(number) for number in os.uname().release.split(".")[:2]] < [6, 6]:
        return log("this kernel has no proof for a directory that the mount cannot reach")
    cluster = LocalCluster(3, mount_options="allow_other")
    prefix = ["unshare", "-p", "-f"] + (["setpriv", "--bounding-set", "-all,+sys_admin"] if IS_UNPRIVILEGED else [])
    local, remote = cluster.mount_volume(prefix=prefix) + "/home", cluster.mount_volume() + "/home"
    write_file(remote + "/first/job/file", b"content")
    for name in ("second", "third"):
        os.mkdir(f"{remote}/{name}")
    run_command("chown", "-R", "1000:1000", remote)
    os.chmod(remote, 0o700)
    directory, file = (os.open(f"{local}/first/{path}", os.O_RDONLY) for path in ("job", "job/file"))
    violations = []

    def move_directory(root, source, destination):
        os.rename(f"{root}/{source}/job", f"{root}/{destination}/job")
        if os.stat("..", dir_fd=directory).st_ino != os.stat(f"{remote}/{destination}").st_ino:
            violations.append(f".. does not lead to {destination}")

    move_directory(local, "first", "second")
    move_directory(local if IS_UNPRIVILEGED else remote, "second", "third")
    for descriptor, path in ((directory, "job"), (file, "job/file")):
        os.fchmod(descriptor, 0o755)
        os.chmod(descriptor if IS_UNPRIVILEGED else f"{remote}/third/{path}", 0o700)
        if (mode := os.fstat(descriptor).st_mode & 0o777) != 0o700:
            violations.append(f"{path} has mode {mode:o}")
    return violations


run_test(list_violations)
