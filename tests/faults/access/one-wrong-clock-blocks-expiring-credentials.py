"""One member whose wall clock is ahead makes its set unavailable to a client with a valid, expiring credential.

With --control: the same wrong clock, with a credential that does not expire.
"""
import errno
import os
import time

# Properties: seconds=130 timeout=500
from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, log, require_within, run_test
from harness.processes import make_faketime_prefix

REQUEST_TIMEOUT = "60s"


def set_clock_offset(name, offset):
    with open(f"{TEST_DIRECTORY}/clock.new", "w") as file:
        file.write(offset + "\n")
    os.rename(f"{TEST_DIRECTORY}/clock.new", f"{TEST_DIRECTORY}/{name}.clock")


def get_faketime_prefix(node):
    set_clock_offset(node.name, "+0")
    clock_file = f"{TEST_DIRECTORY}/{node.name}.clock"
    return make_faketime_prefix("FAKETIME_CACHE_DURATION=1", f"FAKETIME_TIMESTAMP_FILE={clock_file}")


def test_wrong_clock():
    cluster = Cluster(
        REQUEST_TIMEOUT, "spin_duration=0s,allow_other", memory="64MiB", capacity="2GiB", spin_duration="0s"
    )
    cluster.create_volume(3, get_prefix=get_faketime_prefix)
    cluster.issue_credential("job", "client", *([] if IS_CONTROL else ["--valid-for", "12h"]))
    mount_point = cluster.mount_volume("m1", config=cluster.write_credential_config("job"))
    os.mkdir(f"{mount_point}/before")

    leader = cluster.get_status()["replica_sets"][0]["leader"]
    set_clock_offset(leader, "+1d")
    require_within(
        lambda: "Wrong clock" in cluster.run_admin("status", is_quiet=True).stdout,
        30,
        "the status names the wrong clock",
    )
    log(f"the wall clock of the leader {leader} is 1 day ahead")

    # A server checks the expiry of an established connection once a minute.
    bug, deadline = None, time.monotonic() + 75
    while not bug and time.monotonic() < deadline:
        start_time = time.monotonic()
        try:
            os.mkdir(f"{mount_point}/{start_time}")
        except OSError as error:
            bug = f"mkdir gives {errno.errorcode[error.errno]} after {time.monotonic() - start_time:.0f} s"
        time.sleep(0.5)
    cluster.run_admin("status")
    log(cluster.mounts[0].read_log())
    return bug


run_test(test_wrong_clock)
