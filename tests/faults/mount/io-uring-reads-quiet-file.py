"""io_uring reads at the file position must advance it on an unchanged file, where direct I/O would not."""
# Properties: seconds=10
from harness import LocalCluster, compile_program, run_command, run_test


def check_position():
    program = compile_program("uring_position.c", "-luring")
    output = run_command(program, LocalCluster(3).mount_volume() + "/file").stdout.strip()
    return not output.endswith('read "abc" after 4 s') and f"the reads did not advance: {output}"


run_test(check_position)
