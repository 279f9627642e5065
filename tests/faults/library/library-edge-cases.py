"""Checks four small deviations from the documented results. With --control each trigger is left out."""
# Properties: seconds=10
import ctypes
import errno
import os
import stat

from harness import IS_CONTROL, TEST_DIRECTORY, Library, LocalCluster, run_command, run_shoal, run_test


def check_setuid_truncation(library, cluster, root):
    library.check_result(root.publish("program", "abcd", 4, 0o755, 0))
    library.check_result(root.chmod("program", 0o4777 if IS_CONTROL else 0o777))
    run_command("chmod", "-R", "a+rX", cluster.client_config, cluster.directory + "/credentials")
    os.chmod(cluster.directory, 0o755)
    os.seteuid(1000)
    try:
        file = cluster.connect_client().open_file("program", os.O_WRONLY)
    finally:
        os.seteuid(0)
    library.check_result(root.chmod("program", 0o4755))
    library.check_result(library.ftruncate(file, 2))
    if root.stat_path("program")[3] & stat.S_ISUID:
        return "shoal_ftruncate by user 1000 kept the setuid bit of root's file"


def check_inherited_stream(library, cluster, client):
    for name in "abc":
        library.check_result(client.mkdir(name, 0o755))
    stream, entry = ctypes.c_void_p(), ctypes.create_string_buffer(272)
    library.check_result(client.opendir("/", ctypes.byref(stream)))
    if not IS_CONTROL:
        library.check_result(library.readdir(stream, entry))
    pid = os.fork()
    if pid == 0:
        os._exit(library.readdir(stream, entry) != -errno.EBADF)
    if os.waitpid(pid, 0)[1] != 0:
        return "shoal_readdir on an inherited stream did not return -EBADF"


def check_append_after_truncation(library, cluster, client):
    file = client.open_file("large", os.O_RDWR | os.O_CREAT)
    for _ in range(2):
        library.check_result(library.pwrite(file, "x", 1, (1 << (49 if IS_CONTROL else 50)) - 1))
    library.check_result(library.ftruncate(file, 0))
    if library.append(file, "x", 1, None) < 0:
        return f"shoal_append to an empty file failed: {library.get_last_error()}"


def check_deep_hard_link(library, cluster, client):
    os.chdir(cluster.mount_volume("mount"))
    for name in ["deep"] + ["d" * 200] * (10 if IS_CONTROL else 25):
        os.mkdir(name)
        os.chdir(name)
    os.mknod("first")
    os.link("first", "second")
    os.chdir(TEST_DIRECTORY)
    result = run_shoal("cp", "mount/deep", "copy", check=False)
    if result.returncode != 0:
        return "shoal cp of a hard link deeper than PATH_MAX failed: " + result.stderr.splitlines()[0][-50:]


def test_edge_cases():
    cluster, library = LocalCluster(3), Library()
    client = cluster.connect_client()
    checks = [check_setuid_truncation, check_inherited_stream, check_append_after_truncation, check_deep_hard_link]
    return list(filter(None, [check(library, cluster, client) for check in checks]))


run_test(test_edge_cases)
