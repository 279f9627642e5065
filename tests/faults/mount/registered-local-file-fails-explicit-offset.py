"""io_uring rewrites an explicit offset, and logs to a local file that is open only as a registered file.

With --control the local file also keeps its descriptor.
"""
# Properties: seconds=5
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, compile_program, run_command, run_test, write_file


def check_writes():
    program = compile_program("uring_unidentified_file.c", "-luring")
    path = LocalCluster(3).mount_volume() + "/file"
    write_file(path, bytes(4096))
    output = run_command(program, path, TEST_DIRECTORY + "/local.log", "0" if IS_CONTROL else "1").stdout
    results = list(map(int, output.split()))
    return results != [6] * 4 and f"the writes at offset 0 returned {results}, expected 6 each"


run_test(check_writes)
