"""Connected library clients with 0 to 11 free descriptors each write 8 MiB in pieces of 64 KiB. With --control, 64
more are free.
"""
import os
import resource

# Properties: seconds=10
from harness import IS_CONTROL, MIB, Client, Library, LocalCluster, run_test


def write_with_free_descriptors(config, free_count):
    library = Library()
    client = Client(config)
    file = client.open_file(f"file{free_count}", os.O_RDWR | os.O_CREAT)
    content = os.urandom(MIB // 16)
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
    descriptors = []
    try:
        while True:
            descriptors.append(os.open("/dev/null", os.O_RDONLY))
    except OSError:
        for descriptor in descriptors[:free_count]:
            os.close(descriptor)
    accepted_count = 0
    while accepted_count < 128 and library.write_range(file, content, accepted_count * len(content)) > 0:
        accepted_count += 1
    result = library.fsync(file)
    os.write(
        1,
        b"free_count=%d accepted_count=%d fsync=%d %s\n"
        % (free_count, accepted_count, result, library.get_last_error().encode()),
    )
    return result != 0 or accepted_count != 128


def test_descriptors():
    config = LocalCluster(3).write_client_config("6s")
    children = {}
    for free_count in range(64, 76) if IS_CONTROL else range(12):
        if (child := os.fork()) == 0:
            os._exit(int(write_with_free_descriptors(config, free_count)))
        children[free_count] = child
    exit_codes = {count: os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) for count, child in children.items()}
    assert set(exit_codes.values()) <= {0, 1}, exit_codes
    failed_counts = [count for count, code in exit_codes.items() if code]
    return failed_counts and f"writes failed beside an open connection to the leader: free_counts={failed_counts}"


run_test(test_descriptors)
