"""Another mount removes the source of a rename after its lookup. /proc/PID/fd must keep the path of the destination.

The caller is outside the mount's PID namespace. With --control, it is inside.
"""
# Properties: seconds=5
import os
import threading

from harness import IS_CONTROL, Cluster, get_call_result, run_test, write_file

ROUND_COUNT = 500


def check_path():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    local, remote = cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"]), cluster.mount_volume()
    write_file(remote + "/file", b"")
    for index in range(ROUND_COUNT):
        get_call_result(os.mknod, remote + "/source")
        with open(local + "/file", "rb") as file:
            removal = threading.Thread(target=get_call_result, args=(os.unlink, remote + "/source"))
            removal.start()
            result = get_call_result(os.rename, local + "/source", local + "/file")
            removal.join()
            if result == "ENOENT" and (path := os.readlink(f"/proc/self/fd/{file.fileno()}")) != local + "/file":
                return f"after a failed rename, /proc/self/fd shows {path} in round {index}"


run_test(check_path)
