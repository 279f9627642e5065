"""An unprivileged fallocate with FALLOC_FL_KEEP_SIZE must clear a setuid bit that another mount has just set."""
# Properties: seconds=10 timeout=170
import ctypes
import os
import stat

from harness import IS_CONTROL, LocalCluster, require, run_test

FALLOC_FL_KEEP_SIZE = 1


def check_modes():
    cluster = LocalCluster(3, mount_options="allow_other")
    own, other = (cluster.mount_volume() for _ in range(2))
    fallocate = ctypes.CDLL(None).fallocate
    kept_count = 0
    for index in range(20):
        descriptor = os.open(f"{own}/{index}", os.O_CREAT | os.O_WRONLY)
        os.chmod(f"{own if IS_CONTROL else other}/{index}", 0o4777)
        os.seteuid(1000)
        result = fallocate(descriptor, FALLOC_FL_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(4096))
        os.seteuid(0)
        require(result == 0, "fallocate failed")
        kept_count += bool(os.stat(f"{other}/{index}").st_mode & stat.S_ISUID)
    return kept_count and f"setuid survived fallocate: kept_count={kept_count}"


run_test(check_modes)
