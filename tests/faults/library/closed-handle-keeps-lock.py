"""Closes a locked file while the client's credential is revoked, and reinstates the credential a second later.

With --control the file is closed after the reinstatement.
"""
import fcntl
import os
import time

# Properties: seconds=70
from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    Client,
    Library,
    LocalCluster,
    log,
    read_file,
    run_shoal,
    run_test,
    write_file,
)

LOCK_TIMEOUT_MS = 60000


def test_lock():
    cluster = LocalCluster(3)
    run_shoal(
        "credentials",
        "issue",
        "--authority",
        cluster.directory + "/credentials/authority.pem",
        "--role",
        "client",
        "--name",
        "job",
        TEST_DIRECTORY + "/job.pem",
    )
    write_file(
        TEST_DIRECTORY + "/job.toml", read_file(cluster.client_config).replace(b"credentials/client.pem", b"job.pem")
    )
    library = Library()
    job = Client(TEST_DIRECTORY + "/job.toml")
    # As docs/library.md advises, each thread of the job opens the file.
    idle, holder = (job.open_file("database", os.O_RDWR | os.O_CREAT) for _ in range(2))
    for file, lock_type in ((idle, fcntl.F_WRLCK), (idle, fcntl.F_UNLCK), (holder, fcntl.F_WRLCK)):
        library.check_result(library.lock_file(file, lock_type, 0))

    run_shoal("credentials", "revoke", "job", "--config", cluster.admin_config)
    time.sleep(1)
    if not IS_CONTROL:
        log("shoal_close:", library.close(holder))
    run_shoal("credentials", "reinstate", "job", "--config", cluster.admin_config)
    if IS_CONTROL:
        time.sleep(10)
        log("shoal_close:", library.close(holder))

    waiter = cluster.connect_client().open_file("database", os.O_RDWR)
    result = library.lock_file(waiter, fcntl.F_WRLCK, LOCK_TIMEOUT_MS)
    return result != 0 and f"the closed handle's lock is still held after {LOCK_TIMEOUT_MS} ms: result={result}"


run_test(test_lock)
