"""A program reads an idle file with io_uring at the file position, through a descriptor that its parent has opened.

A kernel that does not advance the position must cause an error, not a repeated byte. io-uring-reads-quiet-file
requires such reads to succeed.
"""
# Properties: seconds=10 timeout=170
import errno
import time

from harness import LocalCluster, compile_program, run_command, run_test, write_file


def list_violations():
    program = compile_program("uring_cat.c", "-luring")
    path = LocalCluster(3).mount_volume() + "/input file"
    write_file(path, b"abc")
    time.sleep(4)
    violations = []
    for options in ([], ["--registered"], ["--registered", "--closed"]):
        with open(path, "rb") as file:
            output = run_command(program, *options, stdin=file).stdout
        if output not in ("abc", f"a error={errno.EIO}"):
            violations.append(f"the program read {output!r} instead of 'abc' with options={options}")
    return violations


run_test(list_violations)
