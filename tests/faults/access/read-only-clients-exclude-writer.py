"""The clients of one read-only credential use every connection that the servers allow for clients. A new client with
another credential must still be able to write. With --control, the servers have enough descriptors for all.
"""
# Properties: seconds=25
from harness import IS_CONTROL, Client, Cluster, get_call_result, run_test, start_thread, wait_until

DESCRIPTOR_LIMIT = 4096 if IS_CONTROL else 256
READER_COUNT = 60  # A server with 256 descriptors accepts 48 clients.


def check_write():
    cluster = Cluster("60s")
    cluster.create_volume(3, get_prefix=lambda node: ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"])
    cluster.issue_credential("reader", "read-only-client")
    config = cluster.write_credential_config("reader")
    for _ in range(READER_COUNT):
        start_thread(get_call_result, lambda: Client(config).stat_path("/"))
    wait_until(lambda: all("refused a client" in cluster[name].read_log() for name in cluster.server_names), 20)
    config = cluster.write_client_config("10s")
    result = cluster.run_admin("cp", "--config", config, config, "shoal:/file")
    return result.returncode != 0 and f"the writer failed: {result.stderr}"


run_test(check_write)
