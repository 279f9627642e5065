"""A lock whose holder exits while the mount's credential is expired is never released."""
# Properties: seconds=100 timeout=170
import fcntl
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, get_call_result, log, require_within, run_test

OBSERVATION_SECONDS = 60  # Three times the documented lock expiry of 15 to 19 s.
HOLDER_SOURCE = """
import fcntl, os, sys
getattr(fcntl, sys.argv[2])(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
print("locked", flush=True)
sys.stdin.read()
"""


def try_lock(path, lock_call):
    with open(path, "r+b", buffering=0) as file:
        getattr(fcntl, lock_call)(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def read_first_byte(path):
    with open(path, "rb", buffering=0) as file:
        file.read(1)


def test_lock_release():
    cluster = Cluster("5m", "spin_duration=0s,allow_other", memory="64MiB", capacity="2GiB", spin_duration="0s")
    cluster.create_volume(3)
    observer = cluster.mount_volume("observer")
    cases = [(mount, lock_call) for mount in ("m_short", "m_long") for lock_call in ("flock", "lockf")]
    for mount in ("m_short", "m_long"):
        cluster.issue_credential(mount, "client", "--valid-for", "1h" if IS_CONTROL else "10s")
        cluster.mount_volume(mount, config=cluster.write_credential_config(mount))
    holders, reader_descriptors = [], []
    for mount, lock_call in cases:
        path = f"{TEST_DIRECTORY}/{mount}/{mount}.{lock_call}"
        with open(path, "w") as file:
            file.write("content")
        reader_descriptors.append(os.open(path, os.O_RDONLY))  # Like `tail -f`; it never locks.
        holders.append(
            subprocess.Popen(
                [sys.executable, "-c", HOLDER_SOURCE, path, lock_call], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
        )
        assert holders[-1].stdout.readline() == b"locked\n"

    if not IS_CONTROL:
        for mount in ("m_short", "m_long"):
            require_within(
                lambda: get_call_result(os.statvfs, f"{TEST_DIRECTORY}/{mount}") == "EACCES", 30, "credential expiry"
            )
        log("both credentials have expired")
    for holder in holders:
        holder.stdin.close()
    for holder in holders:
        assert holder.wait(30) == 0
    log("all lock holders have exited")

    for mount, delay_seconds in (("m_short", 0), ("m_long", 22)):
        time.sleep(delay_seconds)
        cluster.issue_credential("replacement", "client")
        os.rename(f"{TEST_DIRECTORY}/replacement.pem", f"{TEST_DIRECTORY}/{mount}.pem")
        require_within(
            lambda: get_call_result(os.statvfs, f"{TEST_DIRECTORY}/{mount}") == "success", 30, "credential reload"
        )
        log(f"{mount} serves with its new credential")

    deadline = time.monotonic() + OBSERVATION_SECONDS
    while True:
        failures = []
        for mount, lock_call in cases:
            name = f"{mount}.{lock_call}"
            if (error_name := get_call_result(try_lock, f"{observer}/{name}", lock_call)) != "success":
                failures.append(f"{name}: {lock_call} on another mount gives {error_name}")
            if (error_name := get_call_result(read_first_byte, f"{TEST_DIRECTORY}/{mount}/{name}")) != "success":
                failures.append(f"{name}: a new open and read on {mount} gives {error_name}")
        if not failures or time.monotonic() > deadline:
            break
        time.sleep(2)
    cluster.run_admin("clients")
    log(*failures)
    if failures:
        return (
            f"{len(failures)} of {len(cases)} files are locked or unreadable {OBSERVATION_SECONDS} s after the"
            " credential reload"
        )
    return None


run_test(test_lock_release)
