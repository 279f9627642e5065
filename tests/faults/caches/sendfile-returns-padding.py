"""sendfile must not return the padding of a former last page while another mount truncates and appends."""
# Properties: seconds=10 timeout=170
from harness import LocalCluster, compile_program, log, require, run_command, run_test, write_file

DURATION_SECONDS = 8


def check_content():
    program = compile_program("send_beside_resizes.c")
    cluster = LocalCluster(3)
    written_path, read_path = (cluster.mount_volume() + "/file" for _ in range(2))
    write_file(written_path, b"")
    output = run_command(program, written_path, read_path, DURATION_SECONDS).stdout
    call_count, success_count, failure_count = map(int, output.split())
    log(counts := f"{success_count=}, {failure_count=}")
    require(call_count != 0 or success_count > failure_count, f"most sendfile calls failed with EBUSY: {counts}")
    return call_count != 0 and f"sendfile returned zeros that the file never had: call_count={call_count}"


run_test(check_content)
