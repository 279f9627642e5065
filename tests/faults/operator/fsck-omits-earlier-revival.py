"""An earlier release revived a set from a member that missed appends. fsck must report their files after the upgrade.

With --control, the tested build does the revival. The fixture is the output of a build of commit 7691dfe.
With --repaired, a build of commit 69df01d7 has also run `fsck --repair` on it.
"""
# Properties: seconds=5 variant=repaired
import sys

from harness import Cluster, require, run_test
from harness.fixtures import start_from_fixture
from harness.lost_appends import (
    APPEND_SIZE,
    PATHS,
    append_content,
    append_without_member,
    check_damage_report,
    read_content,
)


def create_revived_volume(cluster):
    cluster.create_volume(6)
    cluster.revive_set(2, *append_without_member(cluster))
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    client = cluster.connect_client(raises_errors=True)
    append_content(client, "/later")
    client.disconnect()


def check_fsck():
    cluster = Cluster(request_timeout="60s")
    fixture_name = "repaired-earlier-revival" if "--repaired" in sys.argv else "earlier-revival"
    start_from_fixture(cluster, fixture_name, create_revived_volume)
    if cluster.connect_client().read_file("/later", APPEND_SIZE) != b"A" * APPEND_SIZE:
        return "the intact file from after the revival is unreadable"
    if violation := check_damage_report(cluster):
        return violation
    contents = [read_content(cluster.connect_client(raises_errors=True), path) for path in PATHS]
    cluster.run_checked("fsck", "--repair")
    cluster.run_checked("fsck", "--repair", "--force")
    if contents != [read_content(cluster.connect_client(), path) for path in PATHS]:
        return "a recovery without a loss has changed the accepted files"


run_test(check_fsck)
