"""`shoal add-servers NAME` cancels the removal of a server that was down, once it has returned and its successor died.

Promise: docs/administration.md, "If the successor of a removed server fails, `shoal add-servers NAME` cancels the
removal."
Trigger: `remove-server` of a member that is down. The only spare dies before it has the data, and the member returns.

With --control, the member runs during `remove-server`.
"""
# Properties: seconds=50
import signal

from harness import IS_CONTROL, Cluster, publish_files, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.store_settings["replacement_delay"] = "8s"
    cluster.create_volume(4, spare_count=1)
    publish_files(cluster.connect_client(), [f"/file{index}" for index in range(20)])
    member = cluster[cluster.list_members()[1]]
    spare = cluster[(set(cluster.server_names) - set(cluster.list_members())).pop()]
    if not IS_CONTROL:
        member.stop()
        require_within(lambda: member.name not in cluster.list_live_servers(), 20, "the member counts as down")
    spare.process.send_signal(signal.SIGSTOP)
    cluster.run_with_paused_spares([spare], "remove-server", member.name)
    spare.stop()
    if not IS_CONTROL:
        member.start()
    expected_names = set(cluster.server_names) - {spare.name}
    require_within(lambda: cluster.list_live_servers() == expected_names, 30, "only the spare is down")
    result = cluster.run_admin("add-servers", member.name)
    if not cluster.wait_until_healthy(30):
        return f"the set is not healthy 30 s after add-servers exited with {result.returncode}: {result.stderr.strip()}"


run_test(check_promise)
