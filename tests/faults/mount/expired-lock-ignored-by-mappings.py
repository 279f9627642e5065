"""After a lock has expired, loads, stores and sendfile still succeed. SQLite in WAL mode then loses commits.

With --control: no partition: the first mount finishes before the second gets the lock.
"""
import errno
import fcntl
import mmap
import multiprocessing
import os
import sqlite3

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, LocalCluster, log, run_test


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def get_result(function):
    try:
        function()
        return "success"
    except OSError as error:
        return errno.errorcode[error.errno]
    except sqlite3.Error as error:
        return str(error)


def open_database(directory):
    database = sqlite3.connect(directory + "/jobs.db", isolation_level=None, timeout=60)
    database.execute("PRAGMA journal_mode=WAL")
    database.execute("PRAGMA synchronous=FULL")
    return database


def run_transaction(directory, channel):
    database = open_database(directory)
    database.execute("CREATE TABLE jobs(name TEXT)")
    database.execute("BEGIN IMMEDIATE")
    database.execute("INSERT INTO jobs VALUES('first')")
    channel.send("locked")
    channel.recv()
    channel.send({"COMMIT": get_result(lambda: database.execute("COMMIT"))})


def run_locked_store(directory, channel):
    descriptor = os.open(directory + "/state", os.O_CREAT | os.O_RDWR, 0o644)
    os.write(descriptor, b"nobody")
    mapping = mmap.mmap(descriptor, 6)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    channel.send("locked")
    channel.recv()
    channel.send(
        {
            "pread": get_result(lambda: os.pread(descriptor, 6, 0)),
            "sendfile": get_result(lambda: os.sendfile(os.memfd_create("copy"), descriptor, 0, 6)),
            "store": get_result(lambda: mapping.write(b"first ")),
            "unlock": get_result(lambda: fcntl.flock(descriptor, fcntl.LOCK_UN)),
        }
    )


def start_worker(function, directory):
    channel, worker_channel = multiprocessing.Pipe()
    process = multiprocessing.get_context("fork").Process(target=function, args=(directory, worker_channel))
    process.start()
    worker_channel.close()
    assert channel.recv() == "locked"
    return process, channel


def finish_workers(workers):
    for process, channel in workers:
        channel.send("continue")
        try:
            log("first mount:", channel.recv())
        except EOFError:
            log("first mount: the process has ended, as by SIGBUS")
        process.join()


def check_promise(cluster):
    first, second = cluster.mounts
    workers = [start_worker(function, first.path) for function in (run_transaction, run_locked_store)]
    if IS_CONTROL:
        finish_workers(workers)
    else:
        first.start_partition()
    state = os.open(second.path + "/state", os.O_RDWR)
    fcntl.flock(state, fcntl.LOCK_EX)  # Returns when the first mount's lock has expired.
    os.pwrite(state, b"second", 0)
    os.fsync(state)
    database = open_database(second.path)
    database.execute("INSERT INTO jobs VALUES('second')")
    log("second mount: has committed its row, and holds the exclusive lock of `state`")
    if not IS_CONTROL:
        first.end_partition()
        finish_workers(workers)
    content = os.pread(state, 6, 0)
    database.close()
    try:
        rows = [name for name, in open_database(second.path).execute("SELECT name FROM jobs")]
    except sqlite3.Error as error:
        rows = [str(error)]
    log(f"content of `state` under the second mount's lock: {content}; rows of the database: {rows}")
    return content != b"second" or "second" not in rows


run_test(check_promise, start_cluster())
