"""A listing through Samba must fail if its readdir or stat calls give ESTALE. It must not report fewer names.

Trigger: Samba shares the mount of a snapshot, and the snapshot is removed, as a schedule does.
With --control, it stays.
"""
# Properties: seconds=30
import os
import time

from gateway import SMB_CLIENT_COMMAND, start_samba
from harness import IS_CONTROL, LocalCluster, log, require, run_command, run_test, write_file

FILE_COUNT = 20


def check_promise():
    cluster = LocalCluster(3)
    os.makedirs(directory := cluster.mount_volume() + "/runs/run7")
    for index in range(FILE_COUNT):
        write_file(f"{directory}/sample{index}", b"content")
    cluster.run_checked("snapshot", "create", "/", "nightly")
    start_samba(cluster.mount_volume(options="allow_other,snapshot=nightly") + "/runs")
    listing = run_command(*SMB_CLIENT_COMMAND, "ls run7/*")
    require(listing.stdout.count("sample") == FILE_COUNT, f"the first listing is incomplete: {listing.stdout}")
    if not IS_CONTROL:
        cluster.run_checked("snapshot", "remove", "/", "nightly")
    time.sleep(12)
    listing = run_command(*SMB_CLIENT_COMMAND, "ls run7/*", check=False)
    log(listing.returncode, listing.stdout[-400:])
    if listing.returncode == 0 and (name_count := listing.stdout.count("sample")) != FILE_COUNT:
        return f"the listing succeeded with {name_count} of {FILE_COUNT} names"


run_test(check_promise)
