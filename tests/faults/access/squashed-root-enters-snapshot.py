"""Under root squash, root has no more rights on the mount of a snapshot than an anonymous user.

The kernel sends no request for access, chdir or the open of a FIFO after its own permission check, which lets root
pass. The owner has used the inodes just before. With --control, they allow everything to everyone.
"""
# Properties: seconds=20
import os

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, get_call_result, run_command, run_test, write_file
from harness.processes import USER_ID, become_user


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.issue_credential("squashed", "root-squash-client")
    os.chmod(TEST_DIRECTORY, 0o755)
    trusted = cluster.mount_volume()
    os.mkdir(trusted + "/directory")
    os.mkfifo(trusted + "/fifo")
    write_file(trusted + "/file", b"private")
    names = "directory", "fifo", "file"
    for name in names:
        os.chown(f"{trusted}/{name}", USER_ID, USER_ID)
        os.chmod(f"{trusted}/{name}", 0o777 if IS_CONTROL else 0o700)
    cluster.run_checked("snapshot", "create", "/", "first")
    config_path = cluster.write_credential_config("squashed")
    root = cluster.mount_volume(options="allow_other,snapshot=first", config=config_path)
    run_command("sh", "-ec", f"cd {root}/directory; test -r ../fifo; cat ../file", preexec_fn=become_user)

    results = {f"access of {name}": "success" if os.access(f"{root}/{name}", os.R_OK) else "EACCES" for name in names}
    results["open of the FIFO"] = get_call_result(os.open, root + "/fifo", os.O_RDONLY | os.O_NONBLOCK)
    results["chdir"] = get_call_result(os.chdir, root + "/directory")
    os.chdir(TEST_DIRECTORY)
    expected = "success" if IS_CONTROL else "EACCES"
    if unexpected := {name: result for name, result in results.items() if result != expected}:
        return f"root's calls did not give {expected}: {unexpected}"
    results = {name: get_call_result(os.stat, f"{root}/{name}") for name in names}
    return set(results.values()) != {"success"} and f"root's stat gave {results}"


run_test(check_promise)
