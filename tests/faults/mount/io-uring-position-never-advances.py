"""io_uring calls at the current file position must advance it, as on a local file system."""
# Properties: seconds=20
from harness import TEST_DIRECTORY, LocalCluster, compile_program, run_command, run_test


def check_position():
    program = compile_program("uring_position.c", "-luring")
    directories = (TEST_DIRECTORY, LocalCluster(3).mount_volume())
    local, mounted = (run_command(program, f"{path}/file", timeout=30).stdout.strip() for path in directories)
    return local != mounted and f"local: {local}; mount: {mounted}"


run_test(check_position)
