"""`credentials revoke` revokes, without an override, a server's credential if that server does not answer the command.

With --control: the server is not paused.
"""
import json
import signal
import time

# Properties: seconds=50 timeout=170
from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, require, run_test


def test_revocation():
    cluster = Cluster("5m", "spin_duration=0s,allow_other", memory="64MiB", capacity="2GiB", spin_duration="0s")
    cluster.create_volume(3)
    cluster.issue_credential("s3", "server", "--name", "store3")
    cluster["s3"].stop(signal.SIGTERM)
    cluster["s3"].settings["credential"] = f"{TEST_DIRECTORY}/s3.pem"
    cluster["s3"].start()
    time.sleep(5)
    require(cluster.wait_until_healthy(), "the cluster is not healthy")
    if not IS_CONTROL:
        cluster["s3"].process.send_signal(signal.SIGSTOP)
    cluster.run_admin("credentials", "revoke", "store3")
    cluster["s3"].process.send_signal(signal.SIGCONT)
    time.sleep(15)
    health = cluster.get_status()["health"]
    revoked_names = json.loads(cluster.run_checked("credentials", "list", "--json").stdout)["revoked_credentials"]
    return "store3" in revoked_names and f"the credential of the running server s3 is revoked: health={health}"


run_test(test_revocation)
