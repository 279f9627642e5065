"""pwritev2(RWF_APPEND) waits for a page fault in its buffer, while another mount appends and syncs a record.

The writer's mount cannot take the inode's lock: its mount point is read-only, or it may not search the volume's
root.

With --control the mount point is writable and the root is searchable.
"""
import os
import signal
import subprocess
import sys
import time

# Properties: seconds=10
from harness import IS_CONTROL, LocalCluster, log, read_file, run_command, run_test, write_file

WRITER = """import mmap, os, sys
os.setgid(1000)
os.setuid(1000)
output = os.open(sys.argv[1], os.O_WRONLY)
buffer = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 8, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(flush=True)
input()
try:
    os.pwritev(output, [buffer], 0, os.RWF_APPEND)
    os.fsync(output)
    print("success")
except OSError as error:
    print(error)"""
UNPRIVILEGED = ["setpriv", "--bounding-set", "-all,+sys_admin"]


def test_append():
    cluster = LocalCluster(3)
    other, source = (cluster.mount_volume(name, "allow_other") for name in ("other", "source"))
    os.chown(other, 1000, 1000)
    failed_cases = []
    for case, prefix, fault_duration in (
        ("read-only", [], 6),
        ("read-only-untraceable", UNPRIVILEGED, 0.1),
        ("unsearchable-root", UNPRIVILEGED, 0.5),
    ):
        write_file(f"{other}/{case}", b"initial ")
        write_file(f"{other}/{case}.buffer", b"flagged ")
        os.chmod(f"{other}/{case}", 0o666)
        if case == "unsearchable-root" and not IS_CONTROL:
            os.chmod(other, 0o700)
        root = cluster.mount_volume(case, "allow_other", prefix=prefix)
        os.mkdir(bind := root + ".bind")
        run_command("mount", "--bind", root, bind)
        if case.startswith("read-only") and not IS_CONTROL:
            run_command("mount", "-o", "remount,bind,ro", root)
        writer = subprocess.Popen(
            [sys.executable, "-c", WRITER, f"{bind}/{case}", f"{source}/{case}.buffer"],
            cwd="/",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert writer.stdout.readline() == "\n"
        cluster.get_mount(source).process.send_signal(signal.SIGSTOP)
        print(file=writer.stdin, flush=True)
        time.sleep(0.1)
        with open(f"{other}/{case}", "ab", buffering=0) as file:
            file.write(b"synced! ")
            os.fsync(file.fileno())
        time.sleep(fault_duration)
        assert writer.poll() is None, "the page fault did not block the writer"
        cluster.get_mount(source).process.send_signal(signal.SIGCONT)
        result = writer.communicate(timeout=30)[0].strip()
        run_command("umount", "-l", bind)
        content = read_file(f"{other}/{case}")
        log(f"{case}: result={result} content={content}")
        if b"synced! " not in content or (result == "success" and b"flagged " not in content):
            failed_cases.append(case)
    return failed_cases and f"an append overwrote a synced record: cases={failed_cases}"


run_test(test_append)
