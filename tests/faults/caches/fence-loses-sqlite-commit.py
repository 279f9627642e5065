"""SQLite in WAL mode loses committed transactions if their mount is fenced while another host uses the database.

The committing connections are idle, and their mount is paused. With --killed, it is killed instead. Each database has
another next user: a surviving connection, a new one beside an idle survivor, or one beside the fenced mount's lock.
A statement may fail, but no answer may lack a committed row, and the databases must recover once all connections have
ended. With --control, there is no fault.
"""

import concurrent.futures
import json
import os
import signal
import subprocess
import sys
import time

# Properties: seconds=30 timeout=170 variant=killed
from harness import IS_CONTROL, LocalCluster, log, require, run_test

IS_KILLED = "--killed" in sys.argv and not IS_CONTROL
LOCK_EXPIRY_SECONDS = 22
CONNECTION = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
for statement in sys.stdin:
    database.execute("pragma journal_mode=wal")
    database.execute("pragma synchronous=full")
    database.execute(statement)
    print([row[0] for row in database.execute("select value from records order by value")], flush=True)
"""


class Database:
    def __init__(self, name):
        self.name, self.connections, self.committed_values, self.violations = name, [], [], []

    def open_connection(self, directory):
        command = [sys.executable, "-c", CONNECTION, f"{directory}/{self.name}"]
        self.connections.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        return self.connections[-1]

    def run_statement(self, connection, statement):
        print(statement, file=connection.stdin, flush=True)
        output = connection.stdout.readline().strip()
        log(f"{self.name}: {statement}: {output or f'exit code {connection.wait()}'}")
        if output and not set(self.committed_values) <= set(json.loads(output)):
            self.violations.append(f"{self.name}: read {output} after committing {self.committed_values}")
        return bool(output)

    def insert_value(self, connection, value):
        is_committed = self.run_statement(connection, f"insert into records values({value})")
        self.committed_values += [value] * is_committed
        return is_committed

    def close_connections(self):
        while self.connections:
            self.connections.pop().communicate()


def list_violations():
    cluster = LocalCluster(3)
    faulty, healthy, other = cluster.add_mount(), cluster.mount_volume(), cluster.mount_volume()
    databases = active, idle, closed = [Database(name) for name in ("active", "idle", "closed")]
    for database in databases:
        survivor = database.open_connection(healthy)
        database.run_statement(survivor, "create table records(value)")
        require(database.insert_value(survivor, 1), "the first insert failed")
        fenced = database.open_connection(faulty.path)
        require(database.insert_value(fenced, 2), "the second insert failed")
        if database is closed:
            database.connections.pop(0).communicate()
        require(database.insert_value(fenced, 3), "the third insert failed")
    if not IS_CONTROL:
        os.kill(faulty.process_id, signal.SIGKILL if IS_KILLED else signal.SIGSTOP)
    fault_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        connections = [active.connections[0], closed.open_connection(other)]
        results = list(pool.map(Database.insert_value, [active, closed], connections, [4, 4]))
    if IS_KILLED:
        time.sleep(max(0, fault_time + LOCK_EXPIRY_SECONDS - time.monotonic()))
    results += [idle.insert_value(idle.open_connection(path), value) for value, path in ((4, other), (5, other))]
    require(all(results) or not IS_CONTROL, "an insert failed without a fault")
    if not IS_KILLED:
        os.kill(faulty.process_id, signal.SIGCONT)
        active.insert_value(active.connections[1], 5)
    for database in databases:
        database.close_connections()
        deadline = time.monotonic() + 30  # The kernel reports a close in the background.
        while not database.insert_value(database.open_connection(healthy), 6):
            if time.monotonic() > deadline:
                return [f"{database.name} did not recover within 30 s after its last connection had ended"]
            time.sleep(1)
    return [violation for database in databases for violation in database.violations]


run_test(list_violations)
