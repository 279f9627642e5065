"""A tree command in a user namespace acts with ids that are not the user's.

Promise: docs/library.md. Ids that the namespace changes are refused with a message that names the remedy, and are used
with SHOAL_USE_NAMESPACE_IDS=1. An unmapped supplementary group, which reads as 65534, grants nothing.
"""
# Properties: seconds=10
import os
import shutil

from harness import SHOAL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file
from harness.processes import USER_ID

OVERFLOW_ID, UNMAPPED_GROUP_ID = 65534, 3001


def check_promise():
    cluster = LocalCluster(3)
    run_command("chmod", "-R", "a+rX", cluster.directory)
    command = shutil.copy(SHOAL, TEST_DIRECTORY)
    mount = cluster.mount_volume(options="allow_other")
    directories = dict(
        own=(USER_ID, USER_ID, 0o700),
        other=(USER_ID + 1, USER_ID + 1, 0o700),
        overflow=(0, OVERFLOW_ID, 0o750),
        excluded=(0, UNMAPPED_GROUP_ID, 0o705),
    )
    for name, (uid, gid, mode) in directories.items():
        write_file(f"{mount}/{name}/file", b"content")
        os.chown(f"{mount}/{name}", uid, gid)
        os.chmod(f"{mount}/{name}", mode)

    def find_files(name, *prefix):
        arguments = ["unshare", *prefix, command, "find", "--config", cluster.client_config, "shoal:/" + name]
        return run_command(*arguments, check=False, user=USER_ID, group=USER_ID, extra_groups=[UNMAPPED_GROUP_ID])

    problems = []
    for name in directories:
        if ("/file" in find_files(name, "--map-current-user").stdout) != (name == "own"):
            problems.append(f"with the user's own ids, the access to /{name} is wrong")
    other_ids = [f"--map-user={USER_ID + 1}", f"--map-group={USER_ID + 1}"]
    if "SHOAL_USE_NAMESPACE_IDS" not in find_files("other", *other_ids).stderr:
        problems.append("a changed uid is not refused with the variable's name")
    if "/file" not in find_files("other", *other_ids, "env", "SHOAL_USE_NAMESPACE_IDS=1").stdout:
        problems.append("SHOAL_USE_NAMESPACE_IDS=1 does not select the namespace's ids")
    return problems


run_test(check_promise)
