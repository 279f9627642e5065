"""Two servers start while another user can write to the directory of host marks. Each must either exit with an error
that names the mark, or serve after a restart without the third member. With --control, the directory stays private.
"""
# Properties: seconds=10
import glob
import os

from harness import IS_CONTROL, Cluster, publish_files, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), ["/before"])
    nodes = cluster.list_nodes("server")[:2]
    cluster.stop_nodes(*cluster.server_names)
    (mark_directory,) = glob.glob("/dev/shm/shoal-*")  # The test has a private /dev/shm.
    if not IS_CONTROL:
        os.chmod(mark_directory, 0o777)
        for node in nodes:
            node.start()
        wait_until(lambda: not any(node.is_running() for node in nodes), 20)
        os.chmod(mark_directory, 0o700)
        if any(not node.is_running() and "cannot create the host mark" not in node.read_log() for node in nodes):
            return "a server exited without naming its host mark"
    for node in nodes:
        if not node.is_running():
            node.start()
    result = cluster.connect_client("20s").publish_file("/after")
    require(all(node.is_running() for node in nodes), "a server exited")
    if result != 0:
        return f"two restarted processes do not serve without the third: {result=}"


run_test(check_promise)
