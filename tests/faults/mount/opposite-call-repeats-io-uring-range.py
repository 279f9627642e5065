"""After an io_uring write at the file position, a read must continue behind its range or fail, and the reverse.

Both calls must succeed if either has an explicit offset.
"""
# Properties: seconds=5
import itertools

from harness import LocalCluster, compile_program, read_file, run_command, run_test, write_file

# The values are the byte that was read or the error, and the file's content.
ALLOWED_RESULTS = {
    ("read", "-1", "-1"): ["a axc", "EIO abc"],
    ("write", "-1", "-1"): ["b xbc", "EIO xbc"],
    ("read", "-1", "0"): ["a xbc"],
    ("write", "-1", "0"): ["x xbc"],
    ("read", "0", "-1"): ["a xbc"],
    ("write", "0", "-1"): ["x xbc"],
}


def list_violations():
    program = compile_program("uring_then_opposite_call.c", "-luring")
    path = LocalCluster(3).mount_volume() + "/file"
    violations = []
    for (arguments, allowed_results), options in itertools.product(ALLOWED_RESULTS.items(), ([], ["ring"])):
        write_file(path, b"abc")
        result = f"{run_command(program, path, *arguments, *options).stdout.strip()} {read_file(path).decode()}"
        if result not in allowed_results:
            violations.append(f"{arguments=} with {options=} gave {result=}")
    return violations


run_test(list_violations)
