"""Another user owns /dev/shm/shoal-UID before the servers start, and removes it while they are stopped. They must
start, and two of them must serve after their restart without the third. With --control, that path is free.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, Cluster, publish_files, run_test


def check_promise():
    path = f"/dev/shm/shoal-{os.geteuid()}"  # The test has a private /dev/shm.
    if not IS_CONTROL:
        os.mkdir(path)
        os.chown(path, 65534, 65534)
    cluster = Cluster()
    try:
        cluster.create_volume(3)
    except Exception:
        if any("cannot create the host mark" in node.read_log() for node in cluster.nodes.values()):
            return f"another user's directory prevents the start of a server: {path=}"
        raise
    publish_files(cluster.connect_client(), ["/before"])
    cluster.stop_nodes(*cluster.server_names)
    if not IS_CONTROL:
        os.rmdir(path)  # Fails if a server has put its mark there.
    for node in cluster.list_nodes("server")[:2]:
        node.start()
    if result := cluster.connect_client("20s").publish_file("/after"):
        return f"two restarted processes do not serve without the third: {result=}"


run_test(check_promise)
