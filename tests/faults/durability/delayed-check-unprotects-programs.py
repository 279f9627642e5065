"""After a confirmation without a loss, no client can overwrite a program that runs on a live mount.

Promise: another client's write of a running program gives ETXTBSY, unless that mount is stopped or cut off (F18).
After a confirmation that has dropped nothing, "Clients continue" (docs/recovery.md).

Trigger: programs run from a set that is confirmed without a loss, and its check waits 25 s for the other set. Other
clients' writes wait meanwhile. With --undelayed, the other set runs. With --control, the set is instead down for that
time, and restarts without a confirmation.
"""
# Properties: seconds=55 variant=undelayed
import concurrent.futures
import errno
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, log, make_directory_on_set, read_file, require, run_test
from harness.reboot import confirm_members

PROGRAM_COUNT, OUTAGE_SECONDS = 16, 25


def check_programs():
    cluster = Cluster("5m")
    cluster.create_volume(6)
    set_id = cluster.locate_path("/")["inode"]["set_id"]
    members, other_members = ([cluster[name] for name in cluster.list_members(key)] for key in (set_id, 3 - set_id))
    silent_members = [] if "--undelayed" in sys.argv else other_members[:2]
    clients, content = [cluster.connect_client() for _ in range(PROGRAM_COUNT)], read_file("/bin/sleep")
    directory = make_directory_on_set(cluster, clients[0], "directory", set_id)
    paths = [f"{directory}/{index}" for index in range(PROGRAM_COUNT)]
    for client, path in zip(clients, paths):
        require(client.publish(path, content, len(content), 0o755, 0) == 0, "shoal_publish failed")
    mount_path = cluster.mount_volume()
    programs = [subprocess.Popen(["sleep", "200"], executable=mount_path + path) for path in paths]
    time.sleep(3)
    require(clients[0].write_file(paths[0], content) == -errno.ETXTBSY, "the program is not protected at the start")
    cluster.stop_nodes(*(node.name for node in members + silent_members))
    with concurrent.futures.ThreadPoolExecutor(PROGRAM_COUNT) as executor:
        calls = [executor.submit(client.write_file, path, bytes(len(content))) for client, path in zip(clients, paths)]
        if not IS_CONTROL:
            confirm_members(cluster, set_id, members[0], members[1:])
        time.sleep(OUTAGE_SECONDS)
        for node in silent_members + members * IS_CONTROL:
            node.start()
    results = [call.result() for call in calls]
    log("the writes give", results)
    for program in programs:
        program.kill()
    return 0 in results and f"{results.count(0)} of {PROGRAM_COUNT} running programs were overwritten"


run_test(check_programs)
