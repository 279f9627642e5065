"""shoal find and shoal snapshot diff give their whole result while the cluster grows and leaders are killed. While a
set is down, they fail instead of printing a short list.
"""
# Properties: seconds=90 cores=2
import collections
import concurrent.futures
import json
import os
import signal
import threading

from harness import TEST_DIRECTORY, LocalCluster, log, require, require_within, run_shoal, run_test, write_file
from harness.trees import find_paths, list_files, read_nul_list


def create_template(root):
    for directory_index in range(40):
        os.makedirs(directory := f"{root}/{directory_index % 5}/{directory_index}")
        for index in range(3000 if directory_index == 0 else 3 * directory_index):
            write_file(f"{directory}/{index}", bytes(index % 3))


def repeat_query(name, query, expected, stop_event, run_counts):
    """Returns the problems, and counts each correct run in run_counts[name]."""
    while not stop_event.wait(0.05):
        if (actual := sorted(query())) != sorted(expected):
            return [f"{name} has {len(actual)} items, not {len(expected)}: {list(set(actual) ^ set(expected))[:5]}"]
        run_counts[name] += 1
    return []


def inject_faults(cluster, run_counts, futures):
    cluster.add_servers(3)
    for set_id in cluster.get_sets():
        os.kill(cluster.get_pid(cluster.get_leader(set_id)), signal.SIGKILL)
    require(all(cluster.get_leader(set_id) for set_id in cluster.get_sets()), "a set has no new leader")
    # Each query finishes its current run and two more while the former leaders are down, unless one has failed.
    min_counts = run_counts + collections.Counter(dict.fromkeys(futures, 3))
    require_within(lambda: run_counts >= min_counts or any(future.done() for future in futures.values()), 120,
                   "the queries continue without the former leaders")
    # A move ends only while all members of its destination run.
    run_shoal("cluster", "up", cluster.directory)
    require(cluster.wait_for_balance(120), "the rebalance did not end")


def check_outage(cluster):
    home_set_ids = {cluster.locate_path(path)["inode"]["set_id"] for path in ("/", "/project")}
    for name in cluster.list_members(min(cluster.get_sets().keys() - home_set_ids)):
        os.kill(cluster.get_pid(name), signal.SIGKILL)
    with open(cluster.client_config) as source, open(config := cluster.directory + "/short.toml", "w") as file:
        file.writelines(['request_timeout = "3s"\n', *(line for line in source if "request_timeout" not in line)])
    problems = []
    for arguments in (
        ["find", "--config", config, "shoal:/project", "--min-size=2"],
        ["find", "--config", config, "shoal:/project", "--snapshot=second"],
        ["snapshot", "diff", "/project", "first", "second", "--request-timeout=3s"],
    ):
        result = cluster.run_admin(*arguments, "--json", is_quiet=True)
        if result.returncode != 1 or json.loads(result.stdout)["complete"]:
            problems.append(f"{arguments} gave {result.returncode} during an outage: {result.stderr}")
    return problems


def check_promise():
    cluster = LocalCluster(6, widening_threshold=64)
    cluster.run_checked("project", "create", "/project")
    root = cluster.mount_volume() + "/project"
    create_template(TEST_DIRECTORY + "/template")
    run_shoal("cp", TEST_DIRECTORY + "/template", root)
    cluster.run_checked("snapshot", "create", "/project", "first")
    changed_paths = [f"./0/0/{index}" for index in range(0, 3000, 30)]
    for path in changed_paths:
        write_file(f"{root}/{path}", b"changed")
    cluster.run_checked("snapshot", "create", "/project", "second")
    matches = ["shoal:/project" + path[len(root) :] for path, file in list_files(root).items() if file.st_size >= 2]
    search = ["--config", cluster.client_config, "shoal:/project", "--min-size=2"]

    def list_changed_files():
        changes = read_nul_list("snapshot", "diff", "--config", cluster.admin_config, "/project", "first", "second")
        # A wide directory's inode gets its times late.
        return [change for change in changes if not os.path.isdir(TEST_DIRECTORY + "/template/" + change[5:])]

    queries = (
        ("the live search", lambda: find_paths(*search), matches),
        ("the snapshot's search", lambda: find_paths(*search, "--snapshot=second"), matches),
        ("the diff", list_changed_files, ["copy " + path for path in changed_paths]),
    )
    stop_event, run_counts = threading.Event(), collections.Counter({query[0]: 0 for query in queries})
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = {query[0]: executor.submit(repeat_query, *query, stop_event, run_counts) for query in queries}
        try:
            inject_faults(cluster, run_counts, futures)
        finally:
            stop_event.set()
    log(run_counts)
    return [problem for future in futures.values() for problem in future.result()] + check_outage(cluster)


run_test(check_promise)
