"""Sets are drained and refilled while two mounts change every kind of record. No verification may fail.

Every rebalance must finish, and every worker must read what it has written. With --faults, servers are also killed,
paused and erased, one at a time.
"""
# Properties: seconds=45 variant=faults
import collections
import fcntl
import itertools
import mmap
import multiprocessing
import os
import random
import re
import signal
import sys
import time
import traceback

from harness import MIB, Cluster, log, read_file, require, require_within, run_test

LOAD_SECONDS = int(os.environ.get("SHOAL_LOAD_SECONDS", 20))
WIDENING_THRESHOLD = 8
VERIFICATION_ERROR = re.compile(
    r".*(?:copied records differ|omits|cannot widen|lookup of an entry differ|contradict|another write checksum).*"
)


def expect_equal(actual, expected, description):
    assert actual == expected, f"{description} differs"


class Worker:
    """Each run_* method is one iteration of a workload. It writes through `path`, and reads through `other_path`."""

    def __init__(self, path, other_path):
        self.path, self.other_path, self.contents = path, other_path, collections.defaultdict(bytearray)
        for directory in ("", "a", "b", "c"):
            os.mkdir(f"{path}/{directory}")

    def verify_file(self, name):
        expect_equal(read_file(f"{self.other_path}/{name}"), self.contents[name], f"the content of {name}")

    def run_publish(self, index):
        name, content = f"{random.choice('abc')}/{index % 300}", os.urandom(random.choice([0, 30, 1000, 70000]))
        with open(f"{self.path}/temporary", "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file)
        os.rename(f"{self.path}/temporary", f"{self.path}/{name}")
        self.contents[name] = content
        self.verify_file(random.choice(list(self.contents)))

    def run_widening(self, index):
        directory, names = f"{self.path}/{index}", {str(number) for number in range(2 * WIDENING_THRESHOLD)}
        os.mkdir(directory)
        for name in names:
            os.symlink(name, f"{self.path}/a/{name}")
            os.rename(f"{self.path}/a/{name}", f"{directory}/{name}")
        expect_equal(set(os.listdir(f"{self.other_path}/{index}")), names, "a listing")
        for name in names:
            os.unlink(f"{directory}/{name}")
        os.rmdir(directory)

    def run_resize(self, index):
        name = f"a/{index % 4}"
        content, offset, data = self.contents[name], random.randrange(3 * MIB), os.urandom(random.choice([9, 99999]))
        with open(os.open(f"{self.path}/{name}", os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), data, offset)
            content += bytes(4 * MIB - len(content))
            content[offset:offset + len(data)] = data
            del content[file.truncate(random.randrange(4 * MIB)):]
            os.setxattr(file.fileno(), "user.index", str(index).encode())
        self.verify_file(name)

    def run_mapping(self, index):
        name = f"{random.choice('abc')}/{index % 4}"
        with open(os.open(f"{self.path}/{name}", os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
            file.truncate(8192)
            with mmap.mmap(file.fileno(), 8192) as mapping:
                mapping[:] = self.contents[name] = os.urandom(8192)
                self.verify_file(name)
                mapping.flush()

    def run_lock(self, index):
        name = f"{random.choice('abc')}/{index}"
        with open(f"{self.path}/{name}", "wb", buffering=0) as file, open(f"{self.other_path}/{name}", "rb") as other:
            fcntl.flock(file, fcntl.LOCK_EX)
            os.link(f"{self.path}/{name}", f"{self.path}/link")
            os.unlink(f"{self.path}/{name}")
            os.unlink(f"{self.path}/link")
            file.write(b"unlinked")
            expect_equal(other.read(), b"unlinked", "the content of an unlinked file")
            try:
                fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return
            raise AssertionError("a lock has two holders")


def run_worker(method, paths, stop_event, errors):
    try:
        worker, max_seconds = Worker(*paths), 0
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            start_time = time.monotonic()
            method(worker, index)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
        for name in worker.contents:
            worker.verify_file(name)
        log(f"{method.__name__}: iteration_count={index + 1} {max_seconds=:.2f}")
        errors.put(None)
    except Exception:
        errors.put(traceback.format_exc())


def inject_fault(cluster):
    # The set and its leader come from one status, because a drained set can be removed at any time.
    sets, random_name = cluster.get_sets(), random.choice(cluster.server_names)
    node = cluster[random.choice([sets[min(sets)]["leader"] or random_name, random_name])]
    kind = random.choice(["kill", "pause", "erase"])
    log(kind, node.name)
    if kind == "pause":
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        node.process.send_signal(signal.SIGCONT)
    else:
        node.erase_disk() if kind == "erase" else node.stop()
        time.sleep(2)
        node.start()
    require(cluster.wait_until_healthy(), f"the volume is not healthy after the fault: {kind=} name={node.name}")


def run_rebalances(cluster):
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        start_time, set_id = time.monotonic(), min(cluster.get_sets())
        members = cluster.list_members(set_id)
        for arguments in (["drain-set", set_id], ["add-servers", *members]):
            # The drained servers are refused until they have erased their data.
            require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 30, arguments)
            if "--faults" in sys.argv:
                time.sleep(random.random() / 2)
                inject_fault(cluster)
            if not cluster.wait_for_balance(120):
                return [f"{arguments} has not finished: warnings={cluster.get_status().get('warnings')}"]
        log(f"replaced {set_id=} in {time.monotonic() - start_time:.1f} s")
    return []


def check_moves():
    cluster = Cluster("60s")
    cluster.start_store()
    cluster.start_servers(9)
    cluster.run_checked("create-volume", "--spares", 0, "--widening-threshold", WIDENING_THRESHOLD)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    mount_orders = list(itertools.permutations([cluster.mount_volume(), cluster.mount_volume()]))
    methods = [method for name, method in vars(Worker).items() if name.startswith("run_")]
    stop_event, errors = multiprocessing.Event(), multiprocessing.Queue()
    workloads = list(itertools.product(methods, mount_orders))
    for index, (method, mounts) in enumerate(workloads):
        paths = [f"{mount}/worker{index}" for mount in mounts]
        multiprocessing.Process(target=run_worker, args=(method, paths, stop_event, errors), daemon=True).start()
    violations = run_rebalances(cluster)
    stop_event.set()
    violations += filter(None, [errors.get(timeout=120) for _ in workloads])
    for node in cluster.list_nodes("server"):
        violations += VERIFICATION_ERROR.findall(node.read_log())[:3]
    if (result := cluster.run_admin("fsck", is_quiet=True)).returncode != 0:
        violations.append(f"fsck: {result.stdout[-1000:]}{result.stderr}")
    return violations


run_test(check_moves)
