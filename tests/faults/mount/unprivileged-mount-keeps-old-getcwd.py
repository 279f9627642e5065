"""Another mount renames a working directory below a directory that the mount process may not search. getcwd must
give the new path or an error. After a rename within one parent, chdir must restore the path.

With --control the mount process has CAP_DAC_READ_SEARCH.
"""
# Properties: seconds=10 timeout=200
import os

from harness import IS_CONTROL, LocalCluster, run_test, wait_until

# The mount checks its working directories every 15 s.
CHECK_TIMEOUT_SECONDS = 40


def find_working_directory():
    try:
        return os.getcwd()
    except FileNotFoundError:
        return None


def check_getcwd():
    cluster = LocalCluster(3)
    remote = cluster.mount_volume("remote", "allow_other")
    capabilities = "-all,+sys_admin,+sys_ptrace" + (",+dac_read_search" if IS_CONTROL else "")
    local = cluster.mount_volume("local", "allow_other", prefix=["setpriv", "--bounding-set", capabilities])
    os.makedirs(remote + "/home/running")
    os.chown(remote + "/home", 1000, 1000)
    os.chmod(remote + "/home", 0o700)
    for old_path, new_path in (("/home/first", "/home/renamed"), ("/home/second", "/home/running/second")):
        os.mkdir(remote + old_path)
        os.chdir(local + old_path)
        os.rename(remote + old_path, remote + new_path)
        if not wait_until(lambda path=old_path: find_working_directory() != local + path, CHECK_TIMEOUT_SECONDS):
            return f"getcwd still gives {old_path}"
        if (actual_path := find_working_directory()) not in (None, local + new_path):
            return f"getcwd gives {actual_path}"
        if os.path.dirname(old_path) == os.path.dirname(new_path):
            os.chdir(local + new_path)
            if (actual_path := find_working_directory()) != local + new_path:
                return f"after a chdir to {new_path}, getcwd gives {actual_path}"
    return None


run_test(check_getcwd)
