"""A volume of release 0.4.0 with a project, snapshots and a finished recovery opens whole, although all its servers
were killed under load.

With --control, the tested build writes the volume. The fixture is the output of a build of commit 9c76d03b.
"""
# Properties: seconds=30
import errno
import itertools
import json
import os
import shutil
import threading

from harness import MIB, Cluster, get_call_result, read_file, require, require_within, run_test, write_file
from harness.fixtures import start_from_fixture
from harness.trees import compare_trees, describe_tree, list_files

MAX_BYTES, MAX_FILES = 1024 * MIB, 5000
WRITER_COUNT = 4


def get_record_path(cluster):
    """Returns the path of the expected state. It lies in a data directory, so that the fixture has it."""
    return cluster["c1"].data_directory + "/expected.json"


def make_compressible_content(name, line_count):
    return b"".join(f"{name} {index}".encode().ljust(4095) + b"\n" for index in range(line_count))


def make_published_content(writer_index, file_index):
    return make_compressible_content(f"{writer_index}-{file_index}", 300 if file_index % 20 == 19 else 1)


def change_tree(root, version):
    for index in range(80):
        write_file(f"{root}/wide/{index + 40 * version}", make_compressible_content(f"{index}-{version}", 1))
    write_file(f"{root}/{version}/large", make_compressible_content("large", 600))
    os.link(f"{root}/{version}/large", f"{root}/{version}/link")
    os.symlink("large", f"{root}/{version}/symlink")
    os.setxattr(f"{root}/0/large", "user.version", str(version).encode())
    with open(f"{root}/0/large", "r+b") as file:
        os.pwrite(file.fileno(), f"version {version}".encode(), MIB - 4)
        file.truncate(2 * MIB + 1000 - version)
    os.rename(f"{root}/wide/{version}", f"{root}/{version}/moved")
    os.unlink(f"{root}/wide/{10 + version}")


def kill_under_load(cluster):
    """Returns the number of files that each writer has published."""
    published_counts = [0] * WRITER_COUNT

    def publish_until_failure(writer_index, client):
        for index in itertools.count():
            path = f"/project/load/{writer_index}-{index}"
            if client.publish_file(path, make_published_content(writer_index, index)) != 0:
                return
            published_counts[writer_index] += 1

    clients = [cluster.connect_client("5s") for _ in range(WRITER_COUNT)]
    threads = [threading.Thread(target=publish_until_failure, args=item) for item in enumerate(clients)]
    for thread in threads:
        thread.start()
    require_within(lambda: min(published_counts) >= 40, 60, "the load")
    require(all(thread.is_alive() for thread in threads), "a writer has failed before the kill")
    cluster.stop_nodes(*cluster.nodes)
    for thread in threads:
        thread.join()
    return published_counts


def create_killed_volume(cluster):
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--spares", 0, "--widening-threshold", 64)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    cluster.run_checked("project", "create", "/project", "--max-bytes", MAX_BYTES, "--max-files", MAX_FILES)
    change_tree(cluster.mount_volume("before-recovery") + "/project/tree", 0)
    cluster.run_checked("fsck", "--require-all-replicas")
    *lost_members, survivor = (cluster[name] for name in cluster.list_members(2))
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    cluster.run_checked("fsck", "--accept", "/")
    root, trees = cluster.mount_volume("after-recovery") + "/project", {}
    for version, name in enumerate(["first", "second"], 1):
        trees[name] = describe_tree(root + "/tree")
        cluster.run_checked("snapshot", "create", "/project", name)
        change_tree(root + "/tree", version)
    os.mkdir(root + "/load")
    record = dict(snapshots=trees, tree=describe_tree(root + "/tree"), published_counts=kill_under_load(cluster))
    write_file(get_record_path(cluster), json.dumps(record, default=bytes.decode).encode())


def compare_with_record(description, root, expected_tree):
    return compare_trees(description, json.loads(json.dumps(describe_tree(root), default=bytes.decode)), expected_tree)


def check_published_files(directory, published_counts):
    failures = []
    for writer_index, count in enumerate(published_counts):
        for index in range(count + 1):
            path = f"{directory}/{writer_index}-{index}"
            if not os.path.exists(path):
                failures += [f"{path} is lost"] if index < count else []
            elif read_file(path) != make_published_content(writer_index, index):
                failures.append(f"{path} has wrong content")
    return failures


def check_project(root):
    status = os.statvfs(root)
    limits = status.f_blocks * status.f_frsize, status.f_files
    failures = [] if limits == (MAX_BYTES, MAX_FILES) else [f"the project has limits={limits}"]
    inode_count = len({item.st_ino for item in list_files(root).values()}) + len(list(os.walk(root)))
    if (used_count := status.f_files - status.f_ffree) < inode_count:
        failures.append(f"the project counts {used_count} of its {inode_count} inodes")
    if (result := get_call_result(os.rename, root + "/tree", root + "/../tree")) != errno.errorcode[errno.EXDEV]:
        failures.append(f"a rename out of the project gave {result}")
    return failures


def check_volume():
    cluster = Cluster("60s")
    start_from_fixture(cluster, "killed-under-load", create_killed_volume)
    record = json.loads(read_file(get_record_path(cluster)))
    root = cluster.mount_volume("upgraded") + "/project"
    failures = compare_with_record("the live tree", root + "/tree", record["tree"])
    failures += check_published_files(root + "/load", record["published_counts"]) + check_project(root)
    cluster.run_checked("snapshot", "create", "/project", "upgraded")
    change_tree(root + "/tree", 3)
    shutil.rmtree(root + "/tree")
    for name, tree in (record["snapshots"] | dict(upgraded=record["tree"])).items():
        snapshot_root = cluster.mount_volume("snapshot-" + name, f"project=/project,snapshot={name}")
        failures += compare_with_record(f"the snapshot {name}", snapshot_root + "/tree", tree)
    if (result := cluster.run_admin("fsck", "--scrub", "--require-all-replicas")).returncode != 0:
        failures.append(f"fsck exited with {result.returncode}: {result.stdout}")
    return "; ".join(failures)


run_test(check_volume)
