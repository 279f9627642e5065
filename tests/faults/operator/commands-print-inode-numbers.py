"""`shoal locate` and `shoal top` print the inode numbers that programs see, so that `find -inum` finds them."""
# Properties: seconds=10
import json
import os
import threading

from harness import Cluster, require, run_test, wait_until, write_file
from harness.processes import start_thread


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    root = cluster.mount_volume()
    write_file(root + "/directory/file", b"")
    printed = {"/directory/file": json.loads(cluster.run_checked("locate", "/directory/file", "--json").stdout)}
    finished = threading.Event()

    def change_directory():
        while not finished.wait(0.02):
            write_file(root + "/directory/temporary", b"")
            os.unlink(root + "/directory/temporary")

    def read_top_report():
        report = json.loads(cluster.run_checked("top", "--json", "--count", "1").stdout)
        printed.update({row["path"]: row for row in report["directories"] if row["path"]})
        return "/directory" in printed

    start_thread(change_directory)
    is_listed = wait_until(read_top_report, 60)
    finished.set()
    require(is_listed, "shoal top does not list the directory")
    return [
        f"{path} has st_ino={number}, but is printed with inode_id={row['inode_id']}"
        for path, row in printed.items()
        if (number := os.stat(root + path).st_ino) != row["inode_id"]
    ]


run_test(check_promise)
