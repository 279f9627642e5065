"""An ACL denies the owning group access. A mount's user namespace does not map that group, but the caller is in it.

With --mode the file has no ACL, and mode 0604. With --control the group may read, and the read must succeed.
"""
# Properties: seconds=10 variant=mode
import os
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file


def check_promise():
    cluster = LocalCluster(3)
    inner, path = TEST_DIRECTORY + "/inner", cluster.mount_volume("mount") + "/file"
    os.mkdir(inner)
    write_file(path, b"content\n")
    os.chown(path, 1000, 2000)
    os.chmod(path, 0o644 if IS_CONTROL else 0o604)
    if "--mode" not in sys.argv:
        run_command("setfacl", "-m", "user:3000:r", path)
    script = f"""{SHOAL} mount --config {cluster.client_config} --log-file {inner}.log {inner} || exit 99
        cat {inner}/file 2>&1; umount -l {inner}"""
    output = run_command("unshare", "-Urm", "sh", "-c", script, extra_groups=[2000]).stdout.strip()
    return not output.endswith("content" if IS_CONTROL else "Permission denied") and f"cat gave: {output}"


run_test(check_promise)
