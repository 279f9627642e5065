"""On a root-squash mount, root must not use a name in a private directory, also while the kernel has its dentry.

The files and the subdirectory allow everything to everyone. With --control, the private directory does too.
"""
# Properties: seconds=5
import os
import subprocess

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, get_call_result, require, run_test, write_file

USER_ID = 2001


def reopen_path(path):
    os.open(f"/proc/self/fd/{os.open(path, os.O_PATH)}", os.O_RDONLY)


def list_results(root, name):
    path = f"{root}/home/{name}"
    calls = dict(
        stat=lambda: os.stat(path),
        open=lambda: os.open(path, os.O_RDONLY),
        reopen=lambda: reopen_path(path),
        utime=lambda: os.utime(path),
        listxattr=lambda: os.listxattr(path),
        setxattr=lambda: os.setxattr(path, "user.name", b"value"),
        statvfs=lambda: os.statvfs(path),
    )
    if name == "file":
        calls["link"] = lambda: os.link(path, root + "/link")
    return {f"{call_name} of {name}": get_call_result(call) for call_name, call in calls.items()}


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.issue_credential("squashed", "root-squash-client")
    os.chmod(TEST_DIRECTORY, 0o755)
    trusted = cluster.mount_volume(options="allow_other")
    os.makedirs(trusted + "/home/directory")
    for name in ("file", "directory/file"):
        write_file(f"{trusted}/home/{name}", b"private")
    os.symlink("/", trusted + "/home/symlink")
    for name in ("", "home/file", "home/directory"):
        os.chmod(f"{trusted}/{name}", 0o777)
    os.chown(trusted + "/home", USER_ID, USER_ID)
    os.chmod(trusted + "/home", 0o777 if IS_CONTROL else 0o700)
    root = cluster.mount_volume(options="allow_other", config=cluster.write_credential_config("squashed"))
    command = ["stat", "-L", root + "/home/file", root + "/home/directory/file", root + "/home/symlink"]
    owner = subprocess.run(command, stdout=subprocess.DEVNULL, user=USER_ID, group=USER_ID, extra_groups=[])
    require(owner.returncode == 0, "the owner cannot use the names")

    results = list_results(root, "file") | list_results(root, "directory")
    results |= {name: get_call_result(os.stat, f"{root}/home/{name}") for name in ("directory/file", "symlink")}
    expected = "success" if IS_CONTROL else "EACCES"
    if unexpected := {name: result for name, result in results.items() if result != expected}:
        return f"root's calls did not give {expected}: {unexpected}"
    os.chmod(trusted + "/home", 0o777)
    results = list_results(root, "directory")
    return set(results.values()) != {"success"} and f"after the directory's chmod, root's calls gave {results}"


run_test(check_promise)
