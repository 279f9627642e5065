"""shoal_ftruncate by an unprivileged user keeps setuid and setgid bits that were set after shoal_open.

With --control: the chmod precedes the open.
"""
import multiprocessing
import os
import stat

# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, TEST_DIRECTORY, Client, Cluster, Library, log, run_test

WRITER_ID, OWNER_ID = 1001, 1002
PRIVILEGED_MODE = 0o6755


def run_writer(cluster, connection):
    library, config_path = Library(), cluster.write_credential_config("writer")
    os.setgroups([])
    os.setgid(WRITER_ID)
    os.setuid(WRITER_ID)
    file = Client(config_path).open_file("library_file", os.O_RDWR)
    descriptors = [os.open(f"{TEST_DIRECTORY}/{name}", os.O_RDWR) for name in ("local_file", "m2/mount_file")]
    connection.send("opened")
    connection.recv()
    assert library.ftruncate(file, 100) == 0
    assert library.close(file) == 0
    for descriptor in descriptors:
        os.ftruncate(descriptor, 100)
        os.close(descriptor)
    connection.send("truncated")


def test_truncation():
    cluster = Cluster("5m", "spin_duration=0s,allow_other", memory="64MiB", capacity="2GiB", spin_duration="0s")
    cluster.create_volume(3)
    cluster.issue_credential("writer", "client")
    os.chown(f"{TEST_DIRECTORY}/writer.pem", WRITER_ID, WRITER_ID)
    cluster.mount_volume("m1")
    cluster.mount_volume("m2")
    paths = [f"{TEST_DIRECTORY}/{name}" for name in ("local_file", "m1/mount_file", "m1/library_file")]
    for path in paths:
        with open(path, "wb") as file:
            file.write(b"x" * 4096)
        os.chown(path, OWNER_ID, OWNER_ID)
        os.chmod(path, 0o6777 if IS_CONTROL else 0o666)

    connection, writer_connection = multiprocessing.Pipe()
    writer = multiprocessing.get_context("fork").Process(target=run_writer, args=(cluster, writer_connection))
    writer.start()
    try:
        assert connection.poll(30) and connection.recv() == "opened"
        if not IS_CONTROL:
            for path in paths:
                os.chmod(path, PRIVILEGED_MODE)
        connection.send("continue")
        assert connection.poll(30) and connection.recv() == "truncated"
    finally:
        writer.kill()

    failures = []
    for path in paths:
        status = os.stat(path)
        description = f"{os.path.basename(path)}: size={status.st_size} mode={stat.S_IMODE(status.st_mode):o}"
        log(description)
        if status.st_mode & (stat.S_ISUID | stat.S_ISGID):
            failures.append(description)
    return failures and f"setuid and setgid survive a truncation by uid {WRITER_ID}: {failures}"


run_test(test_truncation)
