"""The volume fails during a full run of shoal-backup-project. The backup must keep its files with several
links. With --control, they are separate files. With --renamed, they are too, but their directories have been renamed,
and the run is incremental.
"""
# Properties: seconds=40 variant=renamed
import glob
import os
import signal
import sys

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    LocalCluster,
    list_children,
    log,
    make_content,
    read_file,
    require,
    require_timing,
    run_shoal,
    run_test,
    signal_processes,
    wait_until,
    write_file,
)
from harness.backup import get_latest_generation, get_latest_name, start_backup

IS_RENAMED = "--renamed" in sys.argv
NAMES = [f"sample{index}" for index in range(500)]


def start_session(cluster):
    return start_backup(cluster, client_config=cluster.write_client_config("3s"), start_new_session=True)


def is_running_rsync(process_id):
    try:
        return any(read_file(f"/proc/{child_id}/comm") == b"rsync\n" for child_id in list_children(process_id))
    except OSError:
        return False


def has_copy(name):
    return any(read_file(path) == make_content(name, 2000) for path in glob.glob(f"{get_latest_generation()}/*/{name}"))


def check_promise():
    os.makedirs(TEST_DIRECTORY + "/input/published")
    for name in NAMES:
        write_file(f"{TEST_DIRECTORY}/input/raw/{name}", make_content(name, 2000))
        if IS_CONTROL or IS_RENAMED:
            write_file(f"{TEST_DIRECTORY}/input/published/{name}", make_content(name, 2000))
        else:
            os.link(f"{TEST_DIRECTORY}/input/raw/{name}", f"{TEST_DIRECTORY}/input/published/{name}")
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    run_shoal("cp", "--config", cluster.client_config, TEST_DIRECTORY + "/input", "shoal:/genomes")
    require(start_session(cluster).wait(120) == 0 and all(map(has_copy, NAMES)), "the first backup failed")
    base_name = get_latest_name()
    if IS_RENAMED:
        client = cluster.connect_client(raises_errors=True)
        for directory in "raw", "published":
            client.rename(f"/genomes/{directory}", f"/genomes/{directory}-2026", 0)
    else:
        cluster.run_checked("snapshot", "remove", "/genomes", base_name)

    server_ids = list(cluster.list_server_pids().values())
    backup = start_session(cluster)
    require_timing(wait_until(lambda: is_running_rsync(backup.pid), 60, 0.002), "rsync was not seen")
    signal_processes(server_ids, signal.SIGKILL)
    if wait_until(lambda: backup.poll() is not None, 15) is False:
        os.killpg(backup.pid, signal.SIGKILL)
    log("the backup's exit code:", backup.poll())
    require_timing(get_latest_name() == base_name, "the backup ended before the failure")
    if lost_count := sum(not has_copy(name) for name in NAMES):
        return f"the volume is lost, and the backup lacks {lost_count} of {len(NAMES)} files that had not changed"


run_test(check_promise)
