"""shoal find and shoal snapshot diff give their whole result while the cluster grows and leaders are killed. While a
set is down, they fail instead of printing a short list.
"""
# Properties: seconds=90 cores=2
import concurrent.futures
import json
import os
import signal
import threading

from harness import TEST_DIRECTORY, LocalCluster, log, require, require_timing, run_shoal, run_test, write_file
from harness.trees import find_paths, list_files, read_nul_list


def create_template(root):
    for directory_index in range(40):
        os.makedirs(directory := f"{root}/{directory_index % 5}/{directory_index}")
        for index in range(3000 if directory_index == 0 else 3 * directory_index):
            write_file(f"{directory}/{index}", bytes(index % 3))


def repeat_query(name, query, expected, stop_event):
    """Returns the number of runs, and the problems."""
    run_count = 0
    while not stop_event.wait(0.05):
        run_count += 1
        if (actual := sorted(query())) != sorted(expected):
            differences = list(set(actual) ^ set(expected))[:5]
            return run_count, [f"{name} has {len(actual)} items, not {len(expected)}: {differences}"]
    log(f"{name}: {run_count=}")
    return run_count, []


def inject_faults(cluster):
    cluster.add_servers(3)
    for set_id in cluster.get_sets():
        os.kill(cluster.get_pid(cluster.get_leader(set_id)), signal.SIGKILL)
    require(all(cluster.get_leader(set_id) for set_id in cluster.get_sets()), "a set has no new leader")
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
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(repeat_query, *query, stop_event) for query in queries]
        try:
            inject_faults(cluster)
        finally:
            stop_event.set()
    run_counts, problem_lists = zip(*(future.result() for future in futures))
    problems = sum(problem_lists, []) + check_outage(cluster)
    require_timing(problems or min(run_counts) > 2, f"the queries have only {run_counts=} during the faults")
    return problems


run_test(check_promise)
