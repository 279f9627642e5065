"""A mount is unmounted lazily while a copy of its namespace still has it. That copy later ends.

Before and after that end, its open descriptors must see another mount's chmod, truncation and write. Its process must
exit after their close. With --control, no process copies the namespace.
"""
# Properties: seconds=10
import os
import subprocess

from harness import IS_CONTROL, LocalCluster, become_user, get_call_result, read_file, run_command, run_test, wait_until
from harness import write_file

ROUND_COUNT = 10


def open_as_user(directory):
    """Returns "success", or the name of the errno with which another user's open of "file" fails."""
    read_end, write_end = os.pipe()
    if (child_id := os.fork()) == 0:
        become_user()
        os.write(write_end, get_call_result(lambda: os.open("file", os.O_RDONLY, dir_fd=directory)).encode())
        os._exit(0)
    os.waitpid(child_id, 0)
    return os.read(read_end, 100).decode()


def read_cached_content(file):
    output = os.memfd_create("output")
    os.sendfile(output, file, 0, 100)
    return read_file(f"/proc/self/fd/{output}")


def list_stale_results(remote_directory, directory, file):
    writer, problems = os.open(remote_directory + "/file", os.O_WRONLY), []
    for index in range(ROUND_COUNT):
        for mode, expected in (0o700, "EACCES"), (0o705, "success"):
            os.chmod(remote_directory, mode)
            if (result := open_as_user(directory)) != expected:
                problems.append(f"open gave {result} with the mode {mode:o}")
        os.ftruncate(writer, 3)
        size = os.fstat(file).st_size
        os.pwrite(writer, suffix := b" and %d" % index, 3)
        if (size, content := read_cached_content(file)) != (3, b"old" + suffix):
            problems.append(f"the file had {size=} and then {content=}")
    return problems


def check_descriptors():
    cluster = LocalCluster(3, mount_options="allow_other")
    remote_directory, mount = cluster.mount_volume() + "/directory", cluster.add_mount()
    write_file(remote_directory + "/file", b"old content")
    directory = os.open(mount.path + "/directory", os.O_PATH)
    file = os.open("file", os.O_RDONLY, dir_fd=directory)
    read_cached_content(file)
    prefix = [] if IS_CONTROL else ["unshare", "--mount", "--propagation=private"]
    holder = subprocess.Popen([*prefix, "sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    run_command("umount", "--lazy", mount.path)
    problems = [f"beside the copy, {item}" for item in list_stale_results(remote_directory, directory, file)]
    holder.communicate()
    problems += [f"after the copy, {item}" for item in list_stale_results(remote_directory, directory, file)]
    os.close(directory)
    os.close(file)
    if not wait_until(lambda: mount.process.poll() is not None, 60):
        problems.append("the mount process has not exited 60 s after the last close")
    return problems


run_test(check_descriptors)
