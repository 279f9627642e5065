"""io_uring writes to a registered file may repeat an explicit offset, but never silently its position."""
# Properties: seconds=5
import os

from harness import TEST_DIRECTORY, LocalCluster, compile_program, run_command, run_test


def check_writes():
    program = compile_program("uring_registered.c", "-luring")
    path = LocalCluster(3).mount_volume() + "/file"
    output = run_command(program, path, TEST_DIRECTORY + "/local file").stdout
    *results, first_result, second_result = map(int, output.split())
    if results != [1] * 6:
        return f"the writes returned {results}, expected 1 each"
    is_repeated = first_result == second_result == os.stat(path).st_size
    return is_repeated and "two writes at the file position succeeded at the same offset"


run_test(check_writes)
