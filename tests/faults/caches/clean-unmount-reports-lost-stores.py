"""A SQLite connection must survive the orderly end of other mounts that have used its database.

They end by SIGTERM, by umount after the last close, and by a lazy umount before it. With --control, no mount ends.
"""

# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, LocalCluster, require, run_command, run_test
from harness.sqlite_connection import insert_value, open_connection, run_statement


def check_promise():
    cluster = LocalCluster(3)
    survivor = open_connection(cluster.mount_volume())
    run_statement(survivor, "create table records(value)")
    for method in ("SIGTERM", "umount", "lazy umount"):
        mount = cluster.add_mount()
        writer = open_connection(mount.path)
        require(insert_value(writer, 1), "the insert of value=1 failed")
        if not IS_CONTROL:
            if method == "SIGTERM":
                mount.process.terminate()
            elif method == "umount":
                writer.communicate()
                run_command("umount", mount.path)
            else:
                run_command("umount", "-l", mount.path)
                writer.communicate()
            mount.process.wait(60)
        if not insert_value(survivor, 2):
            return f"the surviving connection ended with exit code {survivor.wait()} after {method}"
    return None


run_test(check_promise)
