"""Another user's calls must see each change of a path's directories, beside three processes that walk the path.

The pauses between the changes give short leases and read leases their turns. With --control, nothing else walks.
"""
# Properties: seconds=35 cores=2
import concurrent.futures
import errno
import multiprocessing
import os
import shutil
import time

from harness import IS_CONTROL, LocalCluster, become_user, encode_acl, run_test, write_file
from harness.processes import USER_ID

ACL_NAME = "system.posix_acl_access"
PAUSES = [1.5, 0.005, 0.02, 0.05, 0.1, 0.3] + [0.01] * 12


def walk_paths(paths):
    become_user()
    while True:
        for path in paths:
            os.path.exists(path)
        time.sleep(0.001)


def get_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def get_mode(path):
    return os.stat(path).st_mode & 0o777


def is_modified(path):
    return os.stat(path).st_mtime != 1


def create_file(directory):
    os.makedirs(directory)
    write_file(directory + "/file", b"")


def check_changes():
    cluster = LocalCluster(6)
    remote_root, local_root = cluster.mount_volume(), cluster.mount_volume(options="allow_other")
    remote, local = remote_root + "/a/b/c", local_root + "/a/b/c"
    create_file(remote + "/d")
    get_size, set_mode = (os.path.getsize, local + "/d/file"), (os.chmod, local, 0o755)
    steps = [
        (lambda: os.chmod(remote, 0o700), get_size, "EACCES"),
        (lambda: os.chmod(remote, 0o751), (get_mode, local), 0o751),
        (lambda: os.setxattr(remote, ACL_NAME, encode_acl([USER_ID + 1])), get_size, "EACCES"),
        (lambda: os.setxattr(remote, ACL_NAME, encode_acl([USER_ID])), get_size, 0),
        (lambda: os.rename(remote, remote + ".new"), get_size, "ENOENT"),
        (lambda: os.rename(remote + ".new", remote), get_size, 0),
        (lambda: os.chown(remote, USER_ID, 0), set_mode, None),
        (lambda: os.chown(remote, 0, 0), set_mode, "EPERM"),
        (lambda: os.utime(remote + "/d", (1, 1)), (is_modified, local + "/d"), False),
        (lambda: write_file(remote + "/d/other", b""), (is_modified, local + "/d"), True),
        (lambda: shutil.rmtree(remote + "/d"), (get_mode, local + "/d"), "ENOENT"),
        (lambda: create_file(remote + "/d"), get_size, 0),
        (lambda: os.chmod(remote_root, 0o700), get_size, "EACCES"),
        (lambda: os.chmod(remote_root, 0o755), get_size, 0),
    ]
    paths = [local + "/d/file", local + ".new/d/file"]
    for _ in range(0 if IS_CONTROL else 3):
        multiprocessing.Process(target=walk_paths, args=(paths,), daemon=True).start()
    user = concurrent.futures.ProcessPoolExecutor(1, initializer=become_user)
    for pause in PAUSES:
        for step_index, (change, call, expected) in enumerate(steps):
            time.sleep(pause)
            change()
            if (result := user.submit(get_result, *call).result()) != expected:
                return f"step {step_index} after pause={pause} gave {result}, expected {expected}"


run_test(check_changes)
