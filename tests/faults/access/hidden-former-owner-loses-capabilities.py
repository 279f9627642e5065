"""Another mount takes an open file and a directory from a user with capabilities, who may still call fchmod.
That user is outside the mount's PID namespace. With --control it shares that namespace.
"""
# Properties: seconds=5 timeout=200
import os
import sys

from harness import IS_CONTROL, LocalCluster, run_command, run_test, wait_until

CAPABILITIES = "+chown,+dac_override,+fowner,+fsetid"
USER_PREFIX = ["setpriv", "--reuid=1000", f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}"]


def list_violations():
    cluster = LocalCluster(3, mount_options="allow_other")
    remote, local = cluster.mount_volume(), cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"])

    def may_change_mode(name, create):
        create(remote + name)
        os.chown(remote + name, 1000, 1000)
        descriptor = os.open(local + name, os.O_RDONLY)
        os.chown(remote + name, 2000, 2000)
        os.fstat(descriptor)
        command = [*USER_PREFIX, sys.executable, "-c", f"import os; os.fchmod({descriptor}, 0o700)"]
        return wait_until(lambda: run_command(*command, check=False, pass_fds=[descriptor]).returncode == 0, 20)

    inodes = {"/file": os.mknod, "/directory": os.mkdir}
    return [f"fchmod of {name} keeps failing" for name, create in inodes.items() if not may_change_mode(name, create)]


run_test(list_violations)
