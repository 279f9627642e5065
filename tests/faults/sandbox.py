"""The first process of a test's PID, mount and network namespaces. Only run.py starts it.

Usage: sandbox.py VERDICT_DESCRIPTOR TIMEOUT_SECONDS SCRIPT [ARGUMENT...]
When it exits, the kernel ends the test's processes and frees its mounts, loop devices, files and packet filters.
"""
import ctypes
import glob
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import time

from harness.checks import TEST_DIRECTORY, VERDICT_PATH

MNT_FORCE, MNT_DETACH = 1, 2


def list_mounts():
    """Returns (path, file system type) of each mount."""
    with open("/proc/self/mounts") as file:
        return [line.split()[1:3] for line in file]


def prepare_namespaces():
    os.setsid()  # The kernel sends SIGHUP to a process group that becomes orphaned while a member is stopped.
    # This namespace's private copy of another test's mount would keep that mount's process from exiting.
    for path, file_system in list_mounts():
        if file_system in ("fuse.shoal", "fuseblk.shoal"):
            ctypes.CDLL(None).umount2(path.encode(), MNT_DETACH)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16g", "tmpfs", "/dev/shm"], check=True)
    os.umask(0o022)
    os.mkdir(TEST_DIRECTORY)
    os.chdir(TEST_DIRECTORY)
    os.environ["TMPDIR"] = TEST_DIRECTORY
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def wait_for_verdict(script_pid, timeout):
    """Returns (outcome, description). Meanwhile reaps the orphans of the namespace."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        pid, status = os.waitpid(-1, os.WNOHANG)
        if os.path.exists(VERDICT_PATH):
            with open(VERDICT_PATH) as file:
                return json.load(file)
        if pid == script_pid:
            return "error", f"the script exited with {os.waitstatus_to_exitcode(status)} and no verdict"
        if pid == 0:
            time.sleep(0.05)
    return "error", f"no verdict within timeout={timeout} s"


def release_blocked_processes():
    """Aborts FUSE connections and thaws disks. SIGKILL does not end a process that waits for one of them."""
    for path, file_system in list_mounts():
        if not path.startswith(TEST_DIRECTORY + "/"):
            continue
        if file_system.startswith("fuse"):
            ctypes.CDLL(None).umount2(path.encode(), MNT_FORCE | MNT_DETACH)
        elif file_system == "ext4":
            subprocess.run(["fsfreeze", "--unfreeze", path], stderr=subprocess.DEVNULL)


def save_logs(output_directory):
    os.makedirs(output_directory, exist_ok=True)
    for path in glob.glob("*.log") + glob.glob("*cluster*/*servers/*/log"):
        shutil.copy(path, f"{output_directory}/{path.replace('/', '.')}")


def main():
    if os.getpid() != 1:
        sys.exit("sandbox.py must be the first process of a PID namespace: use run.py")
    descriptor, timeout = map(int, sys.argv[1:3])
    os.set_inheritable(descriptor, False)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    prepare_namespaces()
    try:
        script_pid = os.posix_spawn(sys.executable, [sys.executable, "-u", *sys.argv[3:]], os.environ)
        os.write(descriptor, json.dumps(wait_for_verdict(script_pid, timeout)).encode())
    finally:
        release_blocked_processes()
    if output_directory := os.environ.get("SHOAL_LOG_DIRECTORY"):
        save_logs(output_directory)


main()
