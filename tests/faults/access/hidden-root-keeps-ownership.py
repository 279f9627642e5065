"""Another mount takes an open file and a directory from uid 0. Without capabilities, uid 0 must then fail to change
their modes. With them, its chmod by a path without a LOOKUP must succeed, and so must its second fchmod.
The caller is outside the mount's PID namespace. With --control it shares that namespace.
"""
# Properties: seconds=10
import os
import stat
import sys

from harness import IS_CONTROL, LocalCluster, get_call_result, run_command, run_test, write_file

OLD_MODE, NEW_MODE = 0o755, 0o777


def call_without_capabilities(descriptor):
    script = f"import os; os.fchmod({descriptor}, {NEW_MODE})"
    command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", script]
    for _ in range(2):
        run_command(*command, check=False, pass_fds=[descriptor])


def call_by_path(descriptor):
    get_call_result(os.chmod, f"/proc/self/fd/{descriptor}", NEW_MODE)


def call_with_retry(descriptor):
    if get_call_result(os.fchmod, descriptor, NEW_MODE) == "ESTALE":
        get_call_result(os.fchmod, descriptor, NEW_MODE)


def list_violations():
    cluster = LocalCluster(3, mount_options="allow_other")
    remote, local = cluster.mount_volume(), cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"])
    expected_modes = {call_without_capabilities: OLD_MODE, call_by_path: NEW_MODE, call_with_retry: NEW_MODE}
    violations = []
    for create_inode in (os.mknod, os.mkdir):
        for change_mode, expected in expected_modes.items():
            name = f"/{create_inode.__name__}-{change_mode.__name__}"
            create_inode(remote + name)
            os.chmod(remote + name, OLD_MODE)
            descriptor = os.open(local + name, os.O_RDONLY)
            if create_inode is os.mknod:
                write_file(remote + name, b"content")
            os.chown(remote + name, 1000, 1000)
            change_mode(descriptor)
            os.close(descriptor)
            if (actual := stat.S_IMODE(os.stat(remote + name).st_mode)) != expected:
                violations.append(f"{name}: expected mode {expected:o}, actual {actual:o}")
    return violations


run_test(list_violations)
