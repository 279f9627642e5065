"""sendfile must not return the padding of the last page if it is preempted for the time of another mount's append.

Only a kernel with preempt=full can preempt it between its lookup of the page and its read of the size.
Linux 6.1 needs the option page_cache for sendfile to use that page.
"""
# Properties: seconds=8 timeout=170 cores=2
from harness import LocalCluster, compile_program, log, require, run_command, run_test, write_file

DURATION_SECONDS = 6


def check_content():
    program = compile_program("preempt_reader.c")
    cluster = LocalCluster(3, mount_options="page_cache")
    written_path, read_path = (cluster.mount_volume() + "/file" for _ in range(2))
    write_file(written_path, b"x")
    output = run_command(program, written_path, read_path, DURATION_SECONDS).stdout
    padded_read_count, read_count, append_count = map(int, output.split())
    log(counts := f"{padded_read_count=}, {read_count=}, {append_count=}")
    require(append_count != 0, "no append has finished")
    return padded_read_count != 0 and f"sendfile returned zeros that the file never had: {counts}"


run_test(check_content)
