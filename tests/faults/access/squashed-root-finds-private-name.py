"""A squashed root does not learn the existence, size or owner of a file in a directory of mode 0700.

The trigger needs Linux 6.18 or older, and a user who has used the file on that mount. Root then calls open with O_PATH,
or statx with AT_STATX_DONT_SYNC, neither of which sends a request after the LOOKUP. With --control, the user has not
used the file.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, get_call_result, log, run_command, run_test, write_file

USER_ID = 2001


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    os.chmod(TEST_DIRECTORY, 0o755)
    cluster.issue_credential("squashed", "root-squash-client")
    trusted = cluster.mount_volume(options="allow_other")
    write_file(trusted + "/home/diagnosis", b"confidential")
    for name in ("home", "home/diagnosis"):
        os.chown(f"{trusted}/{name}", USER_ID, USER_ID)
        os.chmod(f"{trusted}/{name}", 0o700)
    squashed = cluster.mount_volume(options="allow_other", config=cluster.write_credential_config("squashed"))
    path = squashed + "/home/diagnosis"
    if not IS_CONTROL:
        run_command("cat", path, user=USER_ID, group=USER_ID, extra_groups=[])
    output = run_command("stat", "--cached=always", "--printf=size=%s uid=%u", path, check=False).stdout
    result = get_call_result(os.open, path, os.O_PATH)
    log(description := f"for a squashed root, stat printed {output!r}, and open with O_PATH gave {result}")
    return (output or result != "EACCES") and description


run_test(check_promise)
