"""Calls that send no request after a LOOKUP must not tell a squashed root whether a private directory has a name.

The trigger needs Linux 6.18 or older, and names that a user has used on that mount. With --openat2, the call has its
flags in memory. With --control, the user has not used the names.
"""
# Properties: seconds=5 variant=openat2
import ctypes
import os
import struct
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, get_call_result, require, run_command, run_test, write_file

USER_ID = 2001
AT_FDCWD, AT_STATX_DONT_SYNC, STATX_SIZE, SYS_OPENAT2 = -100, 0x4000, 0x200, 437
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(function, *arguments):
    if function(*arguments) < 0:
        raise OSError(ctypes.get_errno(), function.__name__)


def list_calls(path):
    name, status = path.encode(), ctypes.create_string_buffer(256)
    if "--openat2" in sys.argv:
        how, size = struct.pack("QQQ", os.O_PATH, 0, 0), ctypes.c_size_t(24)
        return dict(openat2=lambda: call_libc(LIBC.syscall, SYS_OPENAT2, AT_FDCWD, name, how, size))
    return dict(
        path_open=lambda: os.open(path, os.O_PATH),
        exclusive_create=lambda: os.open(path, os.O_CREAT | os.O_EXCL),
        cached_statx=lambda: call_libc(LIBC.statx, AT_FDCWD, name, AT_STATX_DONT_SYNC, STATX_SIZE, status),
        empty_statx=lambda: call_libc(LIBC.statx, AT_FDCWD, name, 0, 0, status),
        mkdir=lambda: os.mkdir(path),
        mkfifo=lambda: os.mkfifo(path),
        symlink=lambda: os.symlink("target", path),
        readlink=lambda: os.readlink(path),
    )


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.issue_credential("squashed", "root-squash-client")
    os.chmod(TEST_DIRECTORY, 0o755)
    trusted_home = cluster.mount_volume(options="allow_other") + "/home"
    write_file(trusted_home + "/file", b"private")
    os.mkdir(trusted_home + "/directory")
    os.chown(trusted_home, USER_ID, USER_ID)
    os.chmod(trusted_home, 0o700)
    home = cluster.mount_volume(options="allow_other", config=cluster.write_credential_config("squashed")) + "/home"
    if not IS_CONTROL:
        run_command("stat", home + "/file", home + "/directory", user=USER_ID, group=USER_ID, extra_groups=[])

    results = {
        f"{call_name} of {name}": get_call_result(call)
        for name in ("file", "directory")
        for call_name, call in list_calls(f"{home}/{name}").items()
    }
    own_results = {name: get_call_result(call) for name, call in list_calls(home).items()}
    require("EACCES" not in own_results.values(), f"calls on the private directory itself gave {own_results}")
    unexpected = {name: result for name, result in results.items() if result != "EACCES"}
    return unexpected and f"root's calls did not give EACCES: {unexpected}"


run_test(check_promise)
