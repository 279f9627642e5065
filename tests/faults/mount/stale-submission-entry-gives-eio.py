"""io_uring calls with explicit offsets must work after one at the position of an unrelated, closed file.

--control gives that earlier call an explicit offset too.
"""
# Properties: seconds=10
from harness import IS_CONTROL, LocalCluster, compile_program, run_command, run_test


def check_writes():
    program = compile_program("uring_rewrite.c", "-luring")
    results = run_command(program, LocalCluster(3).mount_volume() + "/file", 0 if IS_CONTROL else -1).stdout.split()
    *results, first_result, second_result, size = map(int, results)
    if results != [6] * 64:
        return f"the writes returned {results}, expected 6 each"
    return first_result == second_result == size and "two writes at the file position succeeded at the same offset"


run_test(check_writes)
