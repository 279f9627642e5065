"""After another mount has moved outer/inner out of outer, valid renameat calls on inner's descriptor must succeed.

With --control, the mount that holds the descriptor moves the directory itself.
"""
import errno
import os
import time

# Properties: seconds=20 timeout=150
from harness import IS_CONTROL, LocalCluster, log, run_test


def check_renames():
    cluster = LocalCluster(3)
    mounts = [cluster.mount_volume() for _ in range(2)]
    violation_count = 0
    for index, case in enumerate(["move outer into inner", "replace the empty outer with inner/child"] * 3):
        other, own = (f"{mount}/round{index}" for mount in mounts)
        os.makedirs(f"{other}/outer/inner/child")
        top, inner = (os.open(path, os.O_RDONLY | os.O_DIRECTORY) for path in (own, f"{own}/outer/inner"))
        mover = own if IS_CONTROL else other
        os.rename(f"{mover}/outer/inner", f"{mover}/inner")
        results = []
        while len(results) < 5 and "success" not in results:
            time.sleep(0.5)
            try:
                if case.startswith("move"):
                    os.rename("outer", "outer", src_dir_fd=top, dst_dir_fd=inner)
                else:
                    os.rename("child", "outer", src_dir_fd=inner, dst_dir_fd=top)
                results.append("success")
            except OSError as error:
                results.append(errno.errorcode[error.errno])
        log(f"{case}: attempts returned {results}")
        violation_count += results[0] not in ("success", "ESTALE")
    return violation_count


run_test(check_renames)
