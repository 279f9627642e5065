"""Hosts that start one program together must not stall while another host has it mapped through an O_RDWR descriptor.

Trigger: one mount has read the program through such a mapping, and stores nothing.
With --control, its descriptor is O_RDONLY.
"""
# Properties: seconds=20
import concurrent.futures
import os
import shutil
import signal
import subprocess
import sys

from harness import IS_CONTROL, Cluster, require, run_test

MOUNT_COUNT, MAX_START_SECONDS = 8, 10
HOLDER = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], int(sys.argv[2]))
mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
mapping[:]
print("mapped", flush=True)
sys.stdin.read()
"""


def run_program(path):
    # The timeout of subprocess would not cover execve.
    command = ["timeout", "--signal=KILL", str(MAX_START_SECONDS), path, "-c", "true"]
    return subprocess.run(command).returncode


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    holder_root, *roots = (cluster.mount_volume() for _ in range(MOUNT_COUNT + 1))
    shutil.copy("/bin/bash", path := holder_root + "/program")
    command = [sys.executable, "-c", HOLDER, path, str(os.O_RDONLY if IS_CONTROL else os.O_RDWR)]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(holder.stdout.readline() == b"mapped\n", "the holder failed")
    with concurrent.futures.ThreadPoolExecutor(MOUNT_COUNT) as pool:
        exit_codes = list(pool.map(run_program, [root + "/program" for root in roots]))
    holder.kill()
    if set(exit_codes) - {0, -signal.SIGKILL}:
        return f"the starts gave the exit codes {exit_codes}"
    return any(exit_codes) and f"{exit_codes.count(-signal.SIGKILL)} starts took over {MAX_START_SECONDS} s"


run_test(check_promise)
