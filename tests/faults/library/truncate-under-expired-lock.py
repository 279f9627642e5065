"""A process loses its locks in a pause of about 20 s, and truncates the files 20 minutes later.

Another client holds the locks by then, and has written and synced the files. A run takes 21 minutes.

With --control the truncation follows the pause at once.
"""
import fcntl
import os
import signal
import subprocess
import sys
import time

# Properties: seconds=1250 timeout=1500
from harness import IS_CONTROL, Client, Library, LocalCluster, log, run_test

DELAY_SECONDS = 5 if IS_CONTROL else 20 * 60 + 25
NAMES = [f"{kind}-{index}" for kind in ("library", "mount") for index in range(3)]
CONTENT = b"written and synced by the current holder"


def truncate_files(config, mount):
    library = Library()
    client = Client(config)
    files = {name: client.open_file(name, os.O_RDWR | os.O_CREAT) for name in NAMES[:3]}
    descriptors = {name: os.open(f"{mount}/{name}", os.O_WRONLY | os.O_CREAT) for name in NAMES[3:]}
    for file in files.values():
        library.check_result(library.lock_file(file, fcntl.F_WRLCK, 0))
    for descriptor in descriptors.values():
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.kill(os.getpid(), signal.SIGSTOP)
    time.sleep(DELAY_SECONDS)
    for name, file in files.items():
        log(f"{name}: shoal_ftruncate={library.ftruncate(file, 0)} shoal_pwrite={library.pwrite(file, 'x', 1, 0)}")
    for name, descriptor in descriptors.items():
        try:
            os.ftruncate(descriptor, 0)
            log(f"{name}: ftruncate succeeded")
        except OSError as error:
            log(f"{name}: ftruncate: {error}")


def test_truncation():
    cluster = LocalCluster(3)
    mount = cluster.mount_volume("mount")
    library = Library()
    client = cluster.connect_client()
    holder = subprocess.Popen([sys.executable, __file__, "--holder", cluster.client_config, mount, *sys.argv[1:]])
    try:
        os.waitpid(holder.pid, os.WUNTRACED)
        cluster.get_mount(mount).process.send_signal(signal.SIGSTOP)
        files = {name: client.open_file(name, os.O_RDWR) for name in NAMES}
        for file in files.values():
            library.check_result(library.lock_file(file, fcntl.F_WRLCK, 60000))
        cluster.get_mount(mount).process.send_signal(signal.SIGCONT)
        for file in files.values():
            library.check_result(library.pwrite(file, CONTENT, len(CONTENT), 0))
            library.check_result(library.fsync(file))
        holder.send_signal(signal.SIGCONT)
        assert holder.wait(DELAY_SECONDS + 60) == 0, f"the holder exited with {holder.returncode}"
    finally:
        holder.kill()
    names = [name for name, file in files.items() if library.read_range(file, 100) != CONTENT]
    return names and f"a former holder of expired locks truncated {names}"


if "--holder" in sys.argv:
    truncate_files(sys.argv[2], sys.argv[3])
else:
    run_test(test_truncation)
