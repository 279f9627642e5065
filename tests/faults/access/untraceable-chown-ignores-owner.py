"""A user calls chown without ids on another user's setuid file, which must give EPERM. That user's write must succeed
and clear setuid. The caller is outside the mount's PID namespace. With --control it shares that namespace.
"""
# Properties: seconds=5
import os
import stat

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test


def list_violations():
    cluster = LocalCluster(3, mount_options="allow_other")
    root = cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"])
    for name, file_type, mode in (
        ("program", stat.S_IFREG, 0o4777),
        ("fifo", stat.S_IFIFO, 0o4777),
        ("plain", stat.S_IFREG, 0o644),
    ):
        os.mknod(f"{root}/{name}", file_type)
        os.chmod(f"{root}/{name}", mode)
    os.mkdir(root + "/directory")
    os.chmod(root + "/directory", 0o2755)
    violations = []
    os.seteuid(1000)
    with open(root + "/program", "rb"):
        for name, expected in {"program": "EPERM", "fifo": "EPERM", "plain": "success", "directory": "success"}.items():
            if (actual := get_call_result(os.chown, f"{root}/{name}", -1, -1)) != expected:
                violations.append(f"chown of {name}: expected {expected}, actual {actual}")
    with open(root + "/program", "r+b", buffering=0) as program:
        write_result = get_call_result(program.write, b"content")
    os.seteuid(0)
    mode = stat.S_IMODE(os.stat(root + "/program").st_mode)
    if (write_result, mode) != ("success", 0o777):
        violations.append(f"write gave {write_result} and left the mode {mode:o}")
    return violations


run_test(list_violations)
