"""With 2 CPUs, a mount whose 6,000 open files have large ACLs does not recover from an outage of 3 s."""
# Properties: seconds=120 cores=2 timeout=170 lock=process_ids_1
import concurrent.futures
import multiprocessing
import os
import resource
import signal
import time

from harness import IS_CONTROL, Cluster, encode_acl, log, require_within, run_test

# With 11 named users an ACL has 124 bytes, and with 12 it has 132.
NAMED_USER_COUNT = 11 if IS_CONTROL else 507
FILE_COUNT = 6000
OBSERVATION_SECONDS = 45
CPU_COUNT = 2
OUTAGE_SECONDS = 3
MAX_STALL_SECONDS = 15


def publish_files(cluster):
    client = cluster.connect_client()
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        assert not any(
            executor.map(lambda index: client.publish(b"data/%d" % index, b"abc", 3, 0o644, 0), range(FILE_COUNT))
        )
    client.disconnect()


def run_reader(mount_point, open_count, last_progress_time):
    while True:
        descriptor = os.open(f"{mount_point}/data/{open_count.value % FILE_COUNT}", os.O_RDONLY)
        if open_count.value >= FILE_COUNT:
            os.close(descriptor)
            time.sleep(0.05)
        open_count.value += 1
        last_progress_time.value = time.monotonic()


def count_requests(cluster):
    return sum(cluster.get_counters()["request_counts"].values())


def test_recovery():
    cluster = Cluster("5m", "spin_duration=0s,allow_other", memory="64MiB", capacity="2GiB", spin_duration="0s")
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CPU_COUNT:])
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 1000,) * 2)
    cluster.create_volume(3)
    mount_point = cluster.mount_volume("m1")
    os.mkdir(f"{mount_point}/data")
    os.setxattr(
        f"{mount_point}/data",
        "system.posix_acl_default",
        encode_acl(range(1000, 1000 + NAMED_USER_COUNT), group_permissions=5),
    )
    publish_files(cluster)
    time.sleep(4)
    open_count, last_progress_time = multiprocessing.RawValue("i"), multiprocessing.RawValue("d")
    reader = multiprocessing.get_context("fork").Process(
        target=run_reader, args=(mount_point, open_count, last_progress_time)
    )
    reader.start()
    max_stall_seconds = max_thread_count = 0
    try:
        require_within(lambda: open_count.value, 30, "the first open")
        get_stall_seconds = lambda: time.monotonic() - last_progress_time.value
        require_within(
            lambda: open_count.value >= FILE_COUNT + 60 or get_stall_seconds() > MAX_STALL_SECONDS, 90, "all opens"
        )
        if get_stall_seconds() < MAX_STALL_SECONDS:
            request_count = count_requests(cluster)
            time.sleep(2.4)
            log(f"requests_per_second={(count_requests(cluster) - request_count) / 2.4:.0f}; pausing the servers")
            for signal_number, delay_seconds in ((signal.SIGSTOP, OUTAGE_SECONDS), (signal.SIGCONT, 0)):
                for name in cluster.server_names:
                    cluster[name].process.send_signal(signal_number)
                time.sleep(delay_seconds)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            max_stall_seconds = max(max_stall_seconds, get_stall_seconds())
            max_thread_count = max(max_thread_count, len(os.listdir(f"/proc/{cluster.mounts[0].process_id}/task")))
            time.sleep(0.5)
    finally:
        reader.kill()
    result = (
        f"open_count={open_count.value} max_stall_seconds={max_stall_seconds:.1f} max_thread_count={max_thread_count}"
    )
    log(result)
    return max_stall_seconds > MAX_STALL_SECONDS and result


run_test(test_recovery)
