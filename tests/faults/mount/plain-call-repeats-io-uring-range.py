"""After an io_uring call at the file position, read and write must continue behind its range, or fail.

They must succeed after a call with an explicit offset, and pread and pwrite must always succeed.
"""
# Properties: seconds=5
from harness import LocalCluster, compile_program, run_command, run_test, write_file

ALLOWED_OUTPUTS = {
    ("read", "-1"): ["a b position=2 a", "a EIO position=0 a"],
    ("write", "-1"): ["x y position=2 z", "x EIO position=0 z"],
    ("read", "0"): ["a a position=1 a"],
    ("write", "0"): ["x y position=1 z"],
}


def list_violations():
    program = compile_program("uring_then_plain_call.c", "-luring")
    path = LocalCluster(3).mount_volume() + "/file"
    violations = []
    for arguments, allowed_outputs in ALLOWED_OUTPUTS.items():
        write_file(path, b"abc")
        output = " ".join(run_command(program, path, *arguments).stdout.split())
        if output not in allowed_outputs:
            violations.append(f"{arguments=} gave {output=}")
    return violations


run_test(list_violations)
