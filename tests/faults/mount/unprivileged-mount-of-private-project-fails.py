"""A mount whose own user may not search its root must serve the users who may.

A service account mounts a project of mode 0770 with allow_other. A user reads a file after another host's chmod,
appends after its truncation, and uses SQLite in WAL mode. With --control, the mode is 0771.
"""
# Properties: seconds=20
import os
import shlex
import time

from harness import IS_CONTROL, Cluster, log, run_command, run_test
from harness.processes import USER_ID, become_user
from harness.service_user import add_service_mount

ATTEMPT_COUNT = 3
SQLITE_JOB = """
import sqlite3, sys
sqlite3.connect(sys.argv[1]).executescript("pragma journal_mode=wal; create table if not exists samples(name)")
"""


def run_as_user(command, check=True):
    return run_command("bash", "-ec", command, check=check, preexec_fn=become_user)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    other = cluster.add_mount("other", "allow_other,project=/genomes").path
    os.chown(other, 0, USER_ID)
    os.chmod(other, 0o771 if IS_CONTROL else 0o770)
    own = add_service_mount(cluster, "allow_other,project=/genomes").path
    run_as_user(f"echo input > {own}/input; echo first > {own}/log")
    run_as_user(f"chmod 664 {other}/input; : > {other}/log")
    commands = dict(
        cat=f"cat {own}/input",
        append=f"echo second >> {own}/log",
        sqlite=f"/usr/bin/python3 -c {shlex.quote(SQLITE_JOB)} {own}/database",
    )
    failures = []
    for name, command in commands.items():
        results = []
        for _ in range(ATTEMPT_COUNT):
            results.append(run_as_user(command, check=False))
            time.sleep(1)
        log(name, [result.returncode for result in results])
        if failed := [result for result in results if result.returncode != 0]:
            cause = failed[-1].stderr.strip().rpartition(": ")[2] or f"exit code {failed[-1].returncode}"
            failures.append(f"{name} failed {len(failed)} of {ATTEMPT_COUNT} times: {cause}")
    return failures


run_test(check_promise)
