"""Mode 0705 denies the owning group all access. The user namespace of a snapshot's mount does not map that group, but
the caller is in it. Its access and chdir must fail, as on a live mount. With --control, the mount is live.
"""
# Properties: seconds=20
import os

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, require, run_command, run_test, write_file

COMMANDS = ["test -r file", "cat file", "test -x directory", "cd directory", "stat directory/name"]


def check_promise():
    cluster = LocalCluster(3)
    root = cluster.mount_volume()
    for name in "file", "directory/name":
        write_file(f"{root}/{name}", b"")
    for name in "file", "directory":
        os.chown(f"{root}/{name}", 1000, 2000)
        os.chmod(f"{root}/{name}", 0o705)
    cluster.run_checked("snapshot", "create", "/", "first")
    os.mkdir(inner := TEST_DIRECTORY + "/inner")
    options = "ro" if IS_CONTROL else "snapshot=first"
    calls = "".join(f"(cd {inner} && {command} >/dev/null && echo {command})\n" for command in COMMANDS)
    script = f"""{SHOAL} mount --config {cluster.client_config} -o {options} --log-file {inner}.log {inner} || exit 99
        {calls} umount -l {inner}"""

    def list_permitted_commands(group_ids):
        return run_command("unshare", "-Urm", "sh", "-c", script, extra_groups=group_ids).stdout.splitlines()

    require(list_permitted_commands([]) == COMMANDS, "a command failed for a caller without supplementary groups")
    return (commands := list_permitted_commands([2000])) and f"for a member of the group, {commands} succeeded"


run_test(check_promise)
