"""Release 0.3.0 revived a set again, and repaired it. fsck must report the files that an earlier revival zeroed.

The fixture is earlier-revival after `revive-set 2` and `fsck --repair` by a build of commit 69df01d7.
"""
# Properties: seconds=5
from harness import Cluster, run_test
from harness.fixtures import start_from_fixture
from harness.lost_appends import check_damage_report


def check_fsck():
    cluster = Cluster(request_timeout="60s")
    start_from_fixture(cluster, "repeated-earlier-revival", create_volume=None)
    return check_damage_report(cluster)


run_test(check_fsck)
