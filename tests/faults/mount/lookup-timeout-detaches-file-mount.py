"""The lookup of a file times out, because the set of its inode is down. A bind mount on that file must remain.

The trigger needs a kernel before Linux 7.3. With --control, there is no lookup.
"""
# Properties: seconds=15
import os
import time

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    Cluster,
    get_call_result,
    log,
    make_directory_on_set,
    read_file,
    run_command,
    run_test,
    write_file,
)


def check_mount():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    client.publish_file(source_path := make_directory_on_set(cluster, client, "directory", 2) + "/file")
    client.rename(source_path, "/file", 0)
    path = cluster.mount_volume(config=cluster.write_client_config("10s")) + "/file"
    write_file(TEST_DIRECTORY + "/source", b"content")
    run_command("mount", "--bind", TEST_DIRECTORY + "/source", path)
    cluster.stop_nodes(*cluster.list_members(2))
    for _ in range(0 if IS_CONTROL else 150):  # The mount answers from its cache until the lease has expired.
        if (result := get_call_result(os.stat, path)) != "success":
            log("stat gave", result)
            break
        time.sleep(0.1)
    return f" {path} ".encode() not in read_file("/proc/self/mounts") and "the bind mount was detached"


run_test(check_mount)
