"""Bytes that sendfile has put into a pipe must not become zeros when another mount then truncates the file."""
# Properties: seconds=5
import os

from harness import LocalCluster, require, run_test, write_file

CONTENT = b"x" * 4096


def check_content():
    cluster = LocalCluster(3)
    reader, writer = cluster.mount_volume(), cluster.mount_volume()
    write_file(f"{writer}/file", CONTENT)
    pipe_output, pipe_input = os.pipe()
    byte_count = os.sendfile(pipe_input, os.open(f"{reader}/file", os.O_RDONLY), 0, len(CONTENT))
    require(byte_count == len(CONTENT), f"sendfile returned byte_count={byte_count}")
    os.truncate(f"{writer}/file", 100)
    zero_count = os.read(pipe_output, len(CONTENT)).count(0)
    return zero_count != 0 and f"sendfile delivered bytes that the file never had: zero_count={zero_count}"


run_test(check_content)
