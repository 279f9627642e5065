"""The reply to a create is lost and the leader is killed. Meanwhile another client renames the new file, and a second
thread on the creator's mount opens the new name. The script then uses both descriptors, and kills the mount.

With --control, the second open starts after the create has returned.
"""
import mmap
import os
import threading
import time

# Properties: seconds=60
from harness import (
    IS_CONTROL,
    Cluster,
    format_set,
    list_local_ports,
    require_timing,
    run_test,
    set_drop_rules,
    wait_until,
)

SIZE = 4096


def check_promise():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(3)
    mount = cluster.add_mount()
    mount_point = mount.path
    threading.Timer(130, mount.process.kill).start()  # Ends any call that hangs.
    client, directories = cluster.connect_client(), {}
    for name in ("new", "claimed"):
        os.mkdir(f"{mount_point}/{name}")
        directories[name] = os.open(f"{mount_point}/{name}", os.O_RDONLY)
    os.close(os.open(mount_point + "/first", os.O_CREAT | os.O_RDWR))

    def open_twice(name):
        descriptors = {}
        start_open = lambda directory, flags: descriptors.update(
            {directory: os.open(name, flags, dir_fd=directories[directory])}
        )
        creator = threading.Thread(target=start_open, args=("new", os.O_RDWR | os.O_CREAT))
        opener = threading.Thread(target=start_open, args=("claimed", os.O_RDWR))
        for _ in range(200):  # The mount gets leases, so that the create is its first request.
            os.path.exists(f"{mount_point}/new/{name}")
            os.stat(mount_point + "/claimed")
        set_drop_rules(f"tcp dport {format_set(list_local_ports(mount.process_id))}", hook="input")
        creator.start()
        require_timing(
            wait_until(lambda: client.rename("/new/" + name, "/claimed/" + name, 0) == 0, 5, 0.01),
            "the create did not commit",
        )
        if not IS_CONTROL:
            opener.start()
        leader = cluster[cluster.get_set(1)["leader"]]
        leader.stop()
        set_drop_rules()
        leader.start()
        creator.join()
        if IS_CONTROL:
            opener.start()
        opener.join()
        time.sleep(3)
        return descriptors["new"], descriptors["claimed"]

    failures = set()
    for name in ("appended-1", "appended-2", "appended-3"):
        first, second = open_twice(name)
        time.sleep(3)
        os.write(first, b"A" * 100)
        os.fsync(first)
        if (sent_size := os.sendfile(os.memfd_create("copy"), second, 0, 100)) != 100:
            failures.add(f"sendfile copied {sent_size} of 100 synced bytes")
        os.pwritev(second, [b"B" * 100], 0, os.RWF_APPEND)
        os.fsync(second)
        if client.read_file("/claimed/" + name) != b"A" * 100 + b"B" * 100:
            failures.add("RWF_APPEND overwrote a synced record")

    files, mappings = {name: open_twice(name) for name in ("mapped-1", "mapped-2", "mapped-3")}, []
    for first, second in files.values():
        os.ftruncate(first, SIZE)
        time.sleep(0.5)
        mappings.append(mmap.mmap(first, SIZE))
        mappings[-1][:] = b"C" * SIZE
        os.fsync(second)
    mount.process.kill()
    if any(client.read_file("/claimed/" + name) != b"C" * SIZE for name in files):
        failures.add("stores were lost after a successful fsync")
    return "; ".join(sorted(failures))


run_test(check_promise)
