"""A client with a round trip of 600 ms overwrites 8 bytes in a file's second chunk, while another client appends to
the file.

With --control nobody appends.
"""
import os
import subprocess
import sys
import time

# Properties: seconds=10 timeout=170 needs=tun
from harness import IS_CONTROL, BridgedCluster, Client, log, run_test

if "--writer" in sys.argv:
    writer = Client(sys.argv[-1], raises_errors=True)
    file, start = writer.open_file("/file", os.O_RDWR), time.monotonic()
    print("opened", flush=True)
    writer.library.write_range(file, b"B" * 8, 3 << 19)
    print(f"the write took {time.monotonic() - start:.1f} s", flush=True)
    os._exit(0)


def check_promise():
    cluster = BridgedCluster(3, request_timeout="20s")
    appender = cluster.connect_client(raises_errors=True)
    appender.library.write_range(appender.open_file("/file", os.O_CREAT | os.O_RDWR), b"A" * (2 << 20), 0)
    prefix = cluster.get_command_prefix("l0")
    cluster.add_delay("l0", 300)
    writer = subprocess.Popen(
        prefix + [sys.executable, __file__, "--writer", cluster.client_config], stdout=subprocess.PIPE, text=True
    )
    assert writer.stdout.readline() == "opened\n"
    file, deadline = appender.open_file("/file", os.O_RDWR), time.monotonic() + 45
    while writer.poll() is None and time.monotonic() < deadline:
        IS_CONTROL or appender.library.append(file, b"record\n", 7, None)
        time.sleep(0.02)
    exit_code = writer.poll()
    log(f"writer's exit code when the appends ended: {exit_code};", writer.stdout.read().strip())
    return exit_code != 0


run_test(check_promise)
