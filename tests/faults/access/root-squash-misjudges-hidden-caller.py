"""A root-squash mount gives a caller outside its PID namespace the same access as a caller inside it.

A user with CAP_DAC_OVERRIDE must not read a file of user 0. With --group, a member of a group that the file's ACL names
must read it. With --root, root's access and chdir must fail on a user's private directory.
With --control, the mount runs in the caller's PID namespace.
"""
# Properties: seconds=5 variant=group,root
import os
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, get_call_result, require, run_command, run_test, write_file
from harness.processes import USER_ID

GROUP_ID = 3001


def read_as_user(path, *options):
    result = run_command("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", *options, "cat", path, check=False)
    require(result.returncode == 0 or "Permission denied" in result.stderr, f"cat failed: {result.stderr}")
    return result.stdout


def check_capability(trusted, squashed):
    os.chown(trusted + "/file", 0, GROUP_ID)
    options = ["--clear-groups", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    return read_as_user(squashed + "/file", *options) and "CAP_DAC_OVERRIDE gave access to a file of user 0"


def check_group(trusted, squashed):
    run_command("setfacl", "-m", f"group:{GROUP_ID}:r", trusted + "/file")
    require(read_as_user(trusted + "/file", f"--groups={GROUP_ID}"), "the ACL gives no access without root squash")
    return not read_as_user(squashed + "/file", f"--groups={GROUP_ID}") and "a member of the ACL's group got EACCES"


def check_root(trusted, squashed):
    os.mkdir(trusted + "/private", 0o700)
    os.chown(trusted + "/private", USER_ID, USER_ID)
    path = squashed + "/private"
    results = dict(access="success" if os.access(path, os.R_OK) else "EACCES", chdir=get_call_result(os.chdir, path))
    return set(results.values()) != {"EACCES"} and f"a squashed root's calls on a private directory gave {results}"


def check_access():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.issue_credential("squashed", "root-squash-client")
    os.chmod(TEST_DIRECTORY, 0o755)
    trusted = cluster.mount_volume(options="allow_other")
    write_file(trusted + "/file", b"content")
    os.chmod(trusted + "/file", 0o640)
    prefix = [] if IS_CONTROL else ["unshare", "-p", "-f"]
    config = cluster.write_credential_config("squashed")
    squashed = cluster.mount_volume(options="allow_other", config=config, prefix=prefix)
    check_caller = check_group if "--group" in sys.argv else check_root if "--root" in sys.argv else check_capability
    return check_caller(trusted, squashed)


run_test(check_access)
