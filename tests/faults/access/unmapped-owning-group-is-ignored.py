"""An ACL denies the owning group access. A mount's user namespace does not map that group, but the caller is in it.

With --mode the file has no ACL, and mode 0604, and a directory has mode 0705. With --control the group may read, and
the calls must succeed. They must always succeed for a caller without supplementary groups, and for mode 0644.
"""
# Properties: seconds=10 variant=mode
import os
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file


def check_promise():
    cluster = LocalCluster(3)
    inner, outer = TEST_DIRECTORY + "/inner", cluster.mount_volume("mount")
    os.mkdir(inner)
    for name in ("file", "public", "directory/content"):
        write_file(f"{outer}/{name}", b"content\n")
    os.setxattr(outer + "/file", "user.name", b"content")
    for name, mode in (("file", 0o604), ("public", 0o644), ("directory", 0o705)):
        os.chown(f"{outer}/{name}", 1000, 2000)
        os.chmod(f"{outer}/{name}", mode | (mode & 0o7) << 3 if IS_CONTROL else mode)
    commands = ["cat public", "cat file"]
    if "--mode" in sys.argv:
        commands += [
            "ls directory",
            "cat directory/content",
            "env -C directory echo content",
            "env test -r file && echo content || echo Permission denied",
            f"""{sys.executable} -Ic 'import os; print(os.getxattr("file", "user.name").decode())'""",
        ]
    else:
        run_command("setfacl", "-m", "user:3000:r", outer + "/file")
    for group_ids in ([2000], []):
        for command in commands:
            script = f"""{SHOAL} mount --config {cluster.client_config} --log-file {inner}.log {inner} || exit 99
                (cd {inner} && {command}) 2>&1; umount -l {inner}"""
            output = run_command("unshare", "-Urm", "sh", "-c", script, extra_groups=group_ids).stdout.strip()
            is_permitted = IS_CONTROL or not group_ids or command == "cat public"
            if not output.endswith("content" if is_permitted else ("Permission denied", "Permission denied: 'file'")):
                return f"{command} with the groups {group_ids} gave: {output}"
    return None


run_test(check_promise)
