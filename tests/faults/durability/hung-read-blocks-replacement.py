"""A follower's disk stops answering reads of its index, and the administrator replaces that server.
With --control, the reads are not delayed.
"""
# Properties: seconds=80
import os
import subprocess
import time

from harness import IS_CONTROL, Cluster, log, make_content, publish_files, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(4, 1)
    client = cluster.connect_client()
    for path in (f"/file-{index}" for index in range(1500)):  # The index exceeds the block cache.
        publish_files(client, [path], 100)
        require(client.setxattr(path, "user.a", make_content(path, 30000), 30000, 0) == 0, "setxattr failed")
    time.sleep(5)
    cluster.run_checked("fsck")  # Starts the disk threads.
    follower = cluster[cluster.list_members()[-1]]
    require(cluster.wait_until_healthy(), "the cluster is not healthy")
    if not IS_CONTROL:
        process_id = str(follower.process.pid)
        thread_ids = [name for name in os.listdir(f"/proc/{process_id}/task") if name != process_id]
        command = ["strace", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=900s"]
        subprocess.Popen([*command, "-p", ",".join(thread_ids)])
        time.sleep(1)
    cluster.run_checked("replace-server", follower.name)
    log("replacing", follower.name)

    def is_spare_promoted():
        return any("voter_count=4" in node.read_log() for node in cluster.list_nodes("server"))

    is_finished = wait_until(is_spare_promoted, 60, 0.5)
    cluster.run_admin("status", "--servers")
    if not is_finished:
        return "the spare has no vote after 60 s, although the other two members and the spare are intact"


run_test(check_promise)
