"""syncfs returns 0 if the mount process is killed before or during it, although the buffered writes are lost.

With --control: the mount gets SIGCONT instead of SIGKILL.
"""
import ctypes
import errno
import os
import signal
import threading
import time

# Properties: seconds=30 timeout=170
from harness import IS_CONTROL, LocalCluster, log, run_test

LAST_SIGNAL = signal.SIGCONT if IS_CONTROL else signal.SIGKILL
libc = ctypes.CDLL(None, use_errno=True)


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other,write_behind")
    for name in ("before", "during", "observer"):
        cluster.add_mount(name)
    return cluster


def is_loss_unreported(mount, observer):
    name = os.path.basename(mount.path)
    descriptor = os.open(f"{mount.path}/{name}", os.O_CREAT | os.O_WRONLY, 0o644)
    for _ in range(10):
        assert os.write(descriptor, b"r" * 100) == 100
    if name == "before":
        os.kill(mount.process_id, LAST_SIGNAL)
        time.sleep(0.5)
    else:
        os.kill(mount.process_id, signal.SIGSTOP)
        threading.Timer(0.5, os.kill, (mount.process_id, LAST_SIGNAL)).start()
    result = "success" if libc.syncfs(descriptor) == 0 else errno.errorcode[ctypes.get_errno()]
    size = os.stat(f"{observer.path}/{name}").st_size
    log(f"{LAST_SIGNAL.name} {name} syncfs: {result}, and {size} of 1000 bytes are saved")
    return result == "success" and size != 1000


run_test(
    lambda cluster: any([is_loss_unreported(mount, cluster.mounts[2]) for mount in cluster.mounts[:2]]), start_cluster()
)
