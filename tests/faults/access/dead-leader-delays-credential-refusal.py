"""The first attempt of a revoked client's write goes to a leader that is down. It cannot have run, so it must fail
with EACCES, and not with ETIMEDOUT. With --control: the leader runs.
"""
import errno
import os

# Properties: seconds=10
from harness import IS_CONTROL, Client, Cluster, Library, require_within, run_test


def has_connection(port):
    """Returns whether a socket to `port` is in the state ESTABLISHED or CLOSE_WAIT."""
    with open("/proc/net/tcp") as file:
        return any(row[2].endswith(f":{port:04X}") and row[3] in ("01", "08") for row in map(str.split, file))


def test_refusal():
    cluster = Cluster("20s", spin_duration="0s")
    cluster.create_volume(3)
    cluster.issue_credential("job", "client", "--name", "job")
    library = Library()
    file = Client(cluster.write_credential_config("job")).open_file("file", os.O_RDWR | os.O_CREAT)
    leader = cluster.get_status()["replica_sets"][0]["leader"]
    cluster.run_checked("credentials", "revoke", "job")
    if not IS_CONTROL:
        cluster[leader].stop()
        require_within(lambda: not has_connection(cluster[leader].port), 30, "the client closes its connection")
    result = library.write_range(file, b"content", 0)
    return result != -errno.EACCES and f"the write gives {result}: {library.get_last_error()}"


run_test(test_refusal)
