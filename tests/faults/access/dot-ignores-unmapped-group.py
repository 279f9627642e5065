"""Mode 0705 denies the owning group the search of a directory. A mount's user namespace does not map that group, but
the caller is in it, and resolves "." and ".." in the directory. With --control the directory is on tmpfs.
"""
# Properties: seconds=5
import os

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, require, run_command, run_test

# Only the first needs no search permission.
PATHS = ["directory", "directory/.", "directory/./", "directory/..", "directory/../directory", "link/directory"]


def check_search_permission():
    cluster = LocalCluster(3)
    inner = TEST_DIRECTORY + "/inner"
    os.mkdir(inner)
    for root in (cluster.mount_volume("mount"), TEST_DIRECTORY):
        os.mkdir(root + "/directory")
        os.symlink("directory/..", root + "/link")
        os.chown(root + "/directory", 1000, 2000)
        os.chmod(root + "/directory", 0o705)
    script = f"""{SHOAL} mount --config {cluster.client_config} --log-file {inner}.log {inner} || exit 99
        (cd {TEST_DIRECTORY if IS_CONTROL else inner} && stat -c %n {" ".join(PATHS)}); umount -l {inner}"""

    def list_permitted_paths(group_ids):
        return run_command("unshare", "-Urm", "sh", "-c", script, extra_groups=group_ids).stdout.splitlines()

    require(list_permitted_paths([]) == PATHS, "stat failed for a caller without supplementary groups")
    paths = list_permitted_paths([2000])
    return paths != PATHS[:1] and f"for a member of the group, stat succeeded on {paths}"


run_test(check_search_permission)
