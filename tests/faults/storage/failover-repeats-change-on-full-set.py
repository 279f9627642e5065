"""The leaders of two full sets are killed during renames, links and unlinks.

Each call must succeed once, or give ENOSPC without an effect. No unlink may be refused.
With --control, no server is killed.
"""
# Properties: seconds=50
import errno
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, log, make_directory_on_set, require, run_test
from harness.full_set import fill_directory_set

THREAD_COUNT, FILES_PER_THREAD = 16, 40


def check_changes():
    cluster = Cluster("90s", capacity="64MiB")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client, is_stopped = cluster.connect_client(), threading.Event()
    directories = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2)]

    def create_files(thread_index):
        """Returns their inode numbers by path."""
        paths = [f"{directories[0]}/{thread_index}-first-{index}" for index in range(FILES_PER_THREAD)]
        require(not any(map(client.publish_file, paths)), "a create failed")
        return {path: client.get_inode_number(path) for path in paths}

    def change_names(thread_index, files):
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            source = next(iter(files))
            target = f"{directories[index // 3 % 2]}/{thread_index}-{index}-" + "x" * (index * 37 % 200)
            if index % 16 == 15 and len(files) > 1:
                if result := client.unlink(source):
                    return f"shoal_unlink of {source} returned {result}"
                del files[source]
                continue
            is_link = index % 16 == 7
            result = client.link(source, target) if is_link else client.rename(source, target, 0)
            if result == 0:
                files[target] = files[source] if is_link else files.pop(source)
            elif result != -errno.ENOSPC:
                return f"the change of {source} returned {result}: {is_link=}"
            results.append(result)

    pool, results = ThreadPoolExecutor(THREAD_COUNT), []
    file_groups = list(pool.map(create_files, range(THREAD_COUNT)))
    for directory in directories:
        fill_directory_set(client, directory)
    violations = pool.map(change_names, range(THREAD_COUNT), file_groups)
    for set_id in (1, 2, 1, 2):
        time.sleep(4)
        if not IS_CONTROL:
            leader = cluster[cluster.get_leader(set_id)]
            leader.stop()
            leader.start()
            require(cluster.wait_until_healthy(), f"the cluster is not healthy after the restart of {leader.name}")
    is_stopped.set()
    if violations := list(filter(None, violations)):
        return violations
    log(f"success_count={results.count(0)} refusal_count={results.count(-errno.ENOSPC)}")
    reader = cluster.connect_client()
    paths = [os.path.join(parent, name) for parent in directories for name in reader.list_directory(parent)[1]]
    actual = {(path, reader.get_inode_number(path)) for path in paths if "filler" not in path}
    differences = actual ^ {item for files in file_groups for item in files.items()}
    return differences and f"the names differ from the calls' results: {sorted(differences)[:4]}"


run_test(check_changes)
