"""An ACL denies a group access. A mount's user namespace does not map that group, but the caller is in it.

With --control the ACL grants the group access, and the read must succeed.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file


def test_acl():
    cluster = LocalCluster(3)
    inner, path = TEST_DIRECTORY + "/inner", cluster.mount_volume("mount") + "/file"
    os.mkdir(inner)
    write_file(path, b"content\n")
    os.chown(path, 1000, 1000)
    run_command("setfacl", "-m", f"group:2000:{'r' if IS_CONTROL else '-'},mask:r,other:r", path)
    script = f"""{SHOAL} mount --config {cluster.client_config} --log-file {inner}.log {inner} || exit 99
        cat {inner}/file 2>&1; getfacl {inner}/file 2>&1; umount -l {inner}"""
    output = run_command("unshare", "-Urm", "sh", "-c", script, extra_groups=[2000]).stdout
    read_result, acl_result = output.split("\n", 1)
    if not read_result.endswith("content" if IS_CONTROL else "Permission denied"):
        return f"cat gave: {read_result}"
    return "Invalid argument" not in acl_result and f"getfacl gave an ACL without the unmapped entry: {acl_result}"


run_test(test_acl)
