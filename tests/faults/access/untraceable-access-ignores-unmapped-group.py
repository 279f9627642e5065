"""Modes deny the owning group access. A mount's user namespace does not map that group, but the caller is in it.

The mount may not trace the caller. With --control it keeps CAP_SYS_PTRACE.
"""
# Properties: seconds=5 timeout=170
import os
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, run_command, run_test

# The mount checks the open of a FIFO by any caller with user id 0.
UNSHARE = ["unshare", "--mount", "--map-user=1", "--map-group=1", "--keep-caps"]
COMMANDS = {
    "access": "env test -r file",
    "chdir": "env -C directory true",
    "open of a FIFO": f"""{sys.executable} -Ic 'import os; os.open("fifo", os.O_RDONLY | os.O_NONBLOCK)'""",
}


def check_permissions():
    cluster = LocalCluster(3)
    inner, outer = TEST_DIRECTORY + "/inner", cluster.mount_volume("mount")
    os.mkdir(inner)
    for name, create_inode in (("file", os.mknod), ("directory", os.mkdir), ("fifo", os.mkfifo)):
        create_inode(f"{outer}/{name}")
        os.chown(f"{outer}/{name}", 1000, 2000)
        os.chmod(f"{outer}/{name}", 0o707)
    prefix = "" if IS_CONTROL else "setpriv --inh-caps -sys_ptrace --ambient-caps -sys_ptrace"
    script = f"{prefix} {SHOAL} mount --config {cluster.client_config} --log-file {inner}.log {inner} || exit 99\n"
    script += "".join(f"(cd {inner} && {command}) && echo {name}\n" for name, command in COMMANDS.items())

    def list_permitted_calls(group_ids):
        command = [*UNSHARE, "sh", "-c", f"{script}umount -l {inner}"]
        return run_command(*command, extra_groups=group_ids).stdout.splitlines()

    assert list_permitted_calls([]) == list(COMMANDS)
    names = list_permitted_calls([2000])
    return names and f"a member of the group was permitted: {', '.join(names)}"


run_test(check_permissions)
