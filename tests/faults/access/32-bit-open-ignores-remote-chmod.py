"""Another mount revokes the search permission of a directory, on a mount whose root has no path. A 32-bit program then
opens a file in that directory. Its open has the call number of a 64-bit fstat, which checks no permission.

With --int80 a 64-bit program makes the 32-bit call. With --control the caller is cat.
"""
# Properties: seconds=5 variant=int80
import errno
import os
import sys

from harness import (
    IS_CONTROL,
    LocalCluster,
    become_user,
    compile_program,
    log,
    require,
    run_command,
    run_test,
    write_file,
)


def check_open():
    architecture = "-m64" if "--int80" in sys.argv else "-m32"
    program = compile_program("open_32_bit.c", architecture, "-nostdlib", "-static", "-Wl,--entry=open_file")
    if run_command("sh", "-c", '"$0"', program, check=False, cwd="/proc").returncode != errno.ENOENT:
        return log("this kernel runs no 32-bit system calls, so it cannot have the bug")
    cluster = LocalCluster(3, mount_options="allow_other")
    remote, local = cluster.mount_volume("remote"), cluster.mount_volume("local")
    write_file(remote + "/directory/file", b"")
    os.chmod(remote + "/directory/file", 0o644)
    os.chmod(remote + "/directory", 0o755)
    descriptor = os.open(local + "/directory", os.O_RDONLY)

    def open_file(revokes_permission):
        def prepare_caller():
            os.fchdir(descriptor)
            if revokes_permission:
                os.chmod(remote + "/directory", 0o700)
            become_user()

        command = ["cat", "file"] if IS_CONTROL else [program]
        return run_command(*command, check=False, preexec_fn=prepare_caller).returncode

    run_command("umount", "-l", local)
    require(open_file(revokes_permission=False) == 0, "open failed in a directory with mode 0755")
    exit_status = open_file(revokes_permission=True)
    if exit_status not in ((1,) if IS_CONTROL else (errno.EACCES, errno.ESTALE)):
        return f"open in a directory with mode 0700 gave errno {exit_status}"
    return None


run_test(check_open)
