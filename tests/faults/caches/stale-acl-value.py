"""getxattr of an ACL must return the value that another mount has set. --control sets it on the reading mount."""
# Properties: seconds=30 timeout=175
import os
import struct
import subprocess
import time

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, encode_acl, run_test

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"


def get_user_ids(target, name=ACCESS_ACL):
    return [uid for tag, _, uid in struct.iter_unpack("<HHi", os.getxattr(target, name)[4:]) if tag == 2]


def list_violations():
    violations = []

    def check_acl(description, target, name=ACCESS_ACL):
        if (actual := get_user_ids(target, name)) != [1001]:
            violations.append(f"{description}: expected users [1001], actual {actual}")

    cluster = LocalCluster(3, mount_options="allow_other")
    reader = cluster.mount_volume()
    writer = reader if IS_CONTROL else cluster.mount_volume()
    for name in ("file", "renamed.tmp"):
        open(f"{writer}/{name}", "w").close()
    for name in ("directory", "bound"):
        os.mkdir(f"{writer}/{name}")
    acl_names = {"file": ACCESS_ACL, "renamed.tmp": ACCESS_ACL, "directory": DEFAULT_ACL, "bound": ACCESS_ACL}
    for name, acl_name in acl_names.items():
        os.setxattr(f"{writer}/{name}", acl_name, encode_acl([1000]))
    bind_path = f"{TEST_DIRECTORY}/bind"
    os.mkdir(bind_path)
    subprocess.run(["mount", "--bind", f"{reader}/bound", bind_path], check=True)
    file = os.open(f"{reader}/file", os.O_RDONLY)
    directory = os.open(f"{reader}/directory", os.O_RDONLY)
    time.sleep(2)
    for target in (file, f"{reader}/renamed.tmp", bind_path):
        get_user_ids(target)
    get_user_ids(directory, DEFAULT_ACL)

    for name, acl_name in acl_names.items():
        os.setxattr(f"{writer}/{name}", acl_name, encode_acl([1001]))
    os.rename(f"{writer}/renamed.tmp", f"{writer}/renamed")
    time.sleep(20)

    check_acl("fgetxattr of a file", file)
    check_acl("fgetxattr of a directory's default ACL", directory, DEFAULT_ACL)
    check_acl("getxattr by path, after a rename", f"{reader}/renamed")
    check_acl("getxattr by path, of the root of a bind mount", bind_path)
    os.setxattr(file, ACCESS_ACL, encode_acl(get_user_ids(file) + [1002]))
    if (actual := get_user_ids(f"{writer}/file")) != [1001, 1002]:
        violations.append(f"stored ACL after adding user 1002: expected [1001, 1002], actual {actual}")
    return violations


run_test(list_violations)
