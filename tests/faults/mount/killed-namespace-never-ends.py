"""A mount and its watchdog are the last processes of a mount namespace, and both are killed, as in a container.

Both must end, although the last of their threads unmounts the file system. With --control they get SIGTERM.
"""
# Properties: seconds=5
import os
import select
import signal

from harness import (
    IS_CONTROL, SHOAL, LocalCluster, list_children, read_file, run_command, run_test, signal_processes
)

CONNECTIONS_DIRECTORY = "/sys/fs/fuse/connections"


def check_exit():
    cluster = LocalCluster(3)
    os.mkdir("mount")
    run_command("mount", "-t", "fusectl", "none", CONNECTIONS_DIRECTORY, check=False)
    for index in range(5):
        log_path = f"mount{index}.log"
        script = f"{SHOAL} mount --config {cluster.client_config} --log-file {log_path} mount && stat -c %d mount"
        device = int(run_command("unshare", "--mount", "sh", "-c", script).stdout)
        mount_pid = int(read_file(log_path).split(b" serves ")[0].split()[-1])
        process_ids = [mount_pid, *list_children(mount_pid)]
        processes = [os.pidfd_open(process_id) for process_id in process_ids]
        for signal_number in [signal.SIGTERM] if IS_CONTROL else [signal.SIGSTOP, signal.SIGKILL]:
            signal_processes(process_ids, signal_number)
        if not all(select.select([process], [], [], 30)[0] for process in processes):
            with open(f"{CONNECTIONS_DIRECTORY}/{os.major(device) << 20 | os.minor(device)}/abort", "w") as file:
                file.write("1")
            return f"a process of mount {index} has not ended after 30 s"


run_test(check_exit)
