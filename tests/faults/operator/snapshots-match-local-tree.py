"""Random changes go to a project and to a local tree, during growth, leader kills and a drain. Each snapshot, each time
of the undo window and each restored copy must equal the local tree as it was then, and the live tree must outlast the
collection of the history.
"""
# Properties: seconds=60 cores=2
import contextlib
import ctypes
import json
import os
import random
import signal
import time

from harness import MIB, TEST_DIRECTORY, LocalCluster, encode_acl, require, require_within, run_shoal, run_test
from harness.trees import compare_trees, describe_tree

CHANGE_COUNT = 150
PUNCH_HOLE_MODE = 3
DIRECTORY_NAMES = ["wide", "first", "second"]
LOCAL_ROOT = TEST_DIRECTORY + "/local"

fallocate = ctypes.CDLL(None).fallocate
fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


def apply_change(root, seed):
    """Makes the same change in every tree that has the same state."""
    generator = random.Random(seed)

    def choose_path():
        name = generator.choice(DIRECTORY_NAMES)
        return f"{root}/{name}/{generator.randrange(200 if name == 'wide' else 3)}"

    def choose_size():
        return max(0, generator.choice([0, 0, 1, 2, 3]) * MIB + generator.choice([-5000, -1, 0, 1, 4096, 70000]))

    path, kind = choose_path(), generator.randrange(14)
    if kind < 7:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (os.O_APPEND if kind == 0 else 0), 0o644)
        offset, size = (0, generator.randrange(1, 5000)) if "/wide/" in path else (choose_size(), choose_size() + 1)
        if kind < 4:
            os.pwrite(descriptor, generator.randbytes(size), offset)
        elif kind < 6:
            os.ftruncate(descriptor, size)
        else:
            require(fallocate(descriptor, PUNCH_HOLE_MODE, offset, size) == 0, f"fallocate of {path} failed")
        os.close(descriptor)
        os.utime(path, ns=(seed, seed))
        return
    with contextlib.suppress(FileNotFoundError, FileExistsError):
        if kind == 7:
            os.rename(path, choose_path())
        elif kind == 8:
            os.link(path, choose_path())
        elif kind == 9:
            os.unlink(path)
        elif kind == 10:
            os.chown(path, generator.randrange(3), generator.randrange(3))
            os.chmod(path, generator.randrange(0o1000))
        elif kind == 11:
            os.setxattr(path, "user.tag", generator.randbytes(100))
        elif kind == 12:
            os.setxattr(path, "system.posix_acl_access", encode_acl([generator.randrange(1000, 2000)]))
        else:
            for source, destination in ("first", "moving"), ("second", "first"), ("moving", "second"):
                os.rename(f"{root}/{source}", f"{root}/{destination}")


def check_promise():
    cluster = LocalCluster(6, widening_threshold=16)
    cluster.run_checked("project", "create", "/project", "--undo-window", "1h", "--max-bytes", "1TiB")
    roots = [cluster.mount_volume() + "/project" for _ in range(2)]
    for name in DIRECTORY_NAMES:
        os.makedirs(f"{LOCAL_ROOT}/{name}")
        os.mkdir(f"{roots[0]}/{name}")
    first_seed = random.randrange(1 << 32)
    seeds = iter(range(first_seed, 1 << 33))

    def change_trees():
        for _, seed in zip(range(CHANGE_COUNT), seeds):
            apply_change(LOCAL_ROOT, seed)
            apply_change(roots[seed % 2], seed)

    def get_home():
        return cluster.locate_path("/project")["inode"]["set_id"]

    def kill_leader():
        run_shoal("cluster", "up", cluster.directory)
        os.kill(cluster.get_pid(cluster.get_leader(get_home())), signal.SIGKILL)

    def drain_home():
        run_shoal("cluster", "up", cluster.directory)
        require(cluster.wait_for_balance(120), "the rebalance did not end")
        cluster.run_checked("drain-set", get_home())

    def compare_view(option, expected):
        view = cluster.mount_volume(options=f"project=/project,{option}")
        return compare_trees(f"{option} with {first_seed=}", describe_tree(view), expected)

    problems, trees, time_options = [], {}, {}
    for name, start_event in dict(growth=lambda: cluster.add_servers(3), kill=kill_leader, drain=drain_home).items():
        change_trees()
        start_event()
        change_trees()
        snapshot = json.loads(cluster.run_checked("snapshot", "create", "/project", name, "--json").stdout)
        trees[name], time_options[name] = describe_tree(LOCAL_ROOT), f"at=@{snapshot['time'] + 1}"
    change_trees()
    require(cluster.wait_for_balance(120), "the drain did not end")
    cluster.run_checked("snapshot", "remove", "/project", "kill")
    time.sleep(1)
    problems += compare_view(time_options["kill"], trees.pop("kill"))
    cluster.run_checked("project", "set", "/project", "--undo-window", "none")
    change_trees()
    cluster.run_checked("fsck")
    for name, tree in trees.items():
        problems += compare_view(f"snapshot={name}", tree)
        run_shoal("cp", f"--snapshot={name}", roots[0], copy_path := f"{TEST_DIRECTORY}/{name}")
        problems += compare_trees(f"the copy of {name} with {first_seed=}", describe_tree(copy_path), tree)
    problems += compare_trees(f"the live tree with {first_seed=}", describe_tree(roots[0]), describe_tree(LOCAL_ROOT))

    run_shoal("cp", "--snapshot=growth", "--overwrite", roots[0], roots[0])
    for path in describe_tree(roots[0]).keys() - trees["growth"].keys():
        os.unlink(f"{roots[0]}/{path}")
    for name in trees:
        cluster.run_checked("snapshot", "remove", "/project", name)

    def get_history_size():
        return json.loads(cluster.run_checked("snapshot", "list", "/project", "--json").stdout)["history_bytes"]

    require_within(lambda: get_history_size() == 0, 60, "the collection of the history")
    restored_tree = describe_tree(cluster.mount_volume() + "/project")
    problems += compare_trees(f"the restored tree with {first_seed=}", restored_tree, trees["growth"])
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
