"""One mount makes vectored AIO appends that the kernel splits, while another keeps appending single bytes.

Each must be contiguous. With --control, the kernel does not split them. With --truncation, each append almost fills
one request, the other mount keeps truncating the file, and no append may fail.
"""
# Properties: seconds=8 timeout=170 variant=truncation
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, LocalCluster, compile_program, read_file, run_command, run_test

HAS_TRUNCATION = "--truncation" in sys.argv
CALL_COUNT = 60
BUFFER_COUNT, BUFFER_SIZE = (1, MIB - 2000) if HAS_TRUNCATION else (200 if IS_CONTROL else 1000, 8)
CALL_SIZE = BUFFER_COUNT * BUFFER_SIZE


def check_appends():
    program = compile_program("aio_append.c")
    cluster = LocalCluster(3)
    path, other_path = (cluster.mount_volume() + "/log" for _ in range(2))
    other_descriptor = os.open(other_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    arguments = map(str, (CALL_COUNT, BUFFER_COUNT, BUFFER_SIZE))
    with ThreadPoolExecutor(1) as executor:
        appends = executor.submit(run_command, program, path, *arguments, timeout=150)
        while not appends.done():
            if HAS_TRUNCATION:
                os.ftruncate(other_descriptor, 0)
            else:
                os.write(other_descriptor, b"\xff")
    results = [int(word) for word in appends.result().stdout.split()]
    if results != [CALL_SIZE] * CALL_COUNT:
        return f"appends of {CALL_SIZE} bytes gave {sorted(set(results))}"
    if HAS_TRUNCATION:
        return None
    content = read_file(other_path)
    split_count = sum(bytes([index + 1]) * CALL_SIZE not in content for index in range(CALL_COUNT))
    return split_count != 0 and f"another mount's bytes are inside {split_count} of {CALL_COUNT} appends"


run_test(check_appends)
