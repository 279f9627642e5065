"""A call that repeats an offset must succeed beside a ring whose entries or files the mount cannot read."""
# Properties: seconds=5
from harness import LocalCluster, compile_program, run_command, run_test, write_file


def list_violations():
    path = LocalCluster(3).mount_volume() + "/file"
    write_file(path, b"abc")
    violations = []
    for source_name in ("aio_beside_ring.c", "rewind_beside_ring.c"):
        results = run_command(compile_program(source_name, "-luring"), path).stdout.split()
        if results != ["1"] * 6:
            violations.append(f"{source_name} gave {results=}, expected 6 transfers of 1 byte")
    return violations


run_test(list_violations)
