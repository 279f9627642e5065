"""io_uring reads at the file position must advance it on an unchanged file.

With --untraceable, the program is outside its mount's PID namespace, and so gets a cached handle of that file.
"""
# Properties: seconds=10 linux=7.3 variant=untraceable variant_linux=6.1
import sys

from harness import LocalCluster, compile_program, reads_through_page_cache, run_command, run_test


def check_position():
    program = compile_program("uring_position.c", "-luring")
    path = LocalCluster(3).mount_volume(prefix=["unshare", "-p", "-f"] if "--untraceable" in sys.argv else []) + "/file"
    output = run_command(program, path).stdout.strip()
    if not output.endswith('read "abc" after 4 s'):
        return f"the reads did not advance: {output}"
    with open(path, "ab"):
        return reads_through_page_cache(path) and "a file that is open for writing got a cached handle"


run_test(check_position)
