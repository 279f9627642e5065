"""A partition begins and ends while a program is busy between two shoal_readdir calls. With --control there is no
partition.
"""
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

# Properties: seconds=20
from harness import IS_CONTROL, Client, Library, LocalCluster, run_command, run_test, set_drop_rules

FILE_COUNT = 30000
PAGE_ENTRY_COUNT = 4096


def test_listing():
    cluster = LocalCluster(3)
    library = Library()
    creator = cluster.connect_client()
    library.check_result(creator.mkdir("outputs", 0o755))
    assert not any(
        ThreadPoolExecutor(32).map(lambda index: creator.symlink("target", f"outputs/{index}"), range(FILE_COUNT))
    )
    rule = "type filter hook output priority -1; meta skgid 4242 ct mark set 1;"
    run_command("nft", "-f", "-", input=f"table inet marks {{ chain output {{ {rule} }}; }}")
    os.setgid(4242)
    client = Client(cluster.write_client_config("5s"))
    stream, entry = ctypes.c_void_p(), ctypes.create_string_buffer(272)
    library.check_result(client.opendir("outputs", ctypes.byref(stream)))
    entry_count = library.check_result(library.readdir(stream, entry))
    time.sleep(0.5)
    if not IS_CONTROL:
        set_drop_rules("ct mark 1")
    # These entries were prefetched. Using their second page starts the next request.
    entry_count += sum(library.check_result(library.readdir(stream, entry)) for _ in range(PAGE_ENTRY_COUNT))
    time.sleep(6)
    set_drop_rules()
    time.sleep(5)
    client.get_times("outputs/0")
    while True:
        start_time = time.monotonic()
        if (result := library.readdir(stream, entry)) != 1:
            break
        entry_count += 1
    return (result or entry_count != FILE_COUNT) and (
        f"shoal_readdir gave result={result} after {time.monotonic() - start_time:.3f} s on a healthy network:"
        f" entry_count={entry_count}"
    )


run_test(test_listing)
