"""A mount inside a user namespace reads a world-readable file below a directory whose ACL names an unmapped group.

With --getfacl it reads that ACL instead. With --control the ACL names the one mapped group.
"""
import os
import sys

# Properties: seconds=10 variant=getfacl
from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file


def test_acl():
    cluster = LocalCluster(3)
    inner = TEST_DIRECTORY + "/inner"
    os.mkdir(inner)
    for root in (cluster.mount_volume("mount"), TEST_DIRECTORY):
        write_file(root + "/project/file", b"content\n")
        run_command("chown", "-R", "1000", root + "/project")
        run_command("chmod", "-R", "a+rX", root + "/project")
        run_command("setfacl", "-m", f"group:{0 if IS_CONTROL else 2000}:rx", root + "/project")
    program, path = ("getfacl", "project") if "--getfacl" in sys.argv else ("cat", "project/file")
    result = run_command(
        "unshare",
        "-Urm",
        "sh",
        "-c",
        f"""{program} {TEST_DIRECTORY}/{path} || exit 99
        {SHOAL} mount --config {cluster.client_config} --log-file {inner}.log {inner} || exit 99
        {program} {inner}/{path}; status=$?; umount -l {inner}; exit $status""",
        check=False,
    )
    assert result.returncode in (0, 1), result.stderr
    return result.returncode and f"tmpfs allows the read, but the mount gives: {result.stderr.strip()}"


run_test(test_acl)
