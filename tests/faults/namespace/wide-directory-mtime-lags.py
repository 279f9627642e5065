"""One client creates files in a wide directory, and a mount must show each create in the directory's mtime, however
stat reaches the directory. Then a set that has changed it stops: its stat must wait, and paths through it must not.
With --control the directory is narrow, and no set stops.
"""
# Properties: seconds=20 timeout=170
import os
import subprocess

from harness import IS_CONTROL, TEST_DIRECTORY, BridgedCluster, make_directory_on_set, require_within, run_test


def list_outage_violations(cluster, directory, path):
    names = [f"file{index}" for index in range(40)]
    first, second, *_ = (
        name
        for name in names
        if all(cluster.locate_path(f"{directory}/{name}")[part]["set_id"] == 1 for part in ("entry", "inode"))
    )
    third = next(name for name in names if cluster.locate_path(f"{directory}/{name}")["entry"]["set_id"] == 2)
    os.unlink(f"{path}/{second}")
    cluster.connect_client(raises_errors=True).unlink(f"{directory}/{third}")
    cluster.stop_nodes(*cluster.list_members(2))
    violations = []
    commands = f"stat {path}/{first}", f"cd {path} && stat {first}", f"! stat {path}/{second}", f"touch {path}/{second}"
    for command in commands:
        if subprocess.run(["timeout", "-sKILL", "30", "sh", "-c", command], capture_output=True).returncode != 0:
            violations.append(f"'{command}' did not succeed while a set was down")
    if subprocess.run(["timeout", "-sKILL", "4", "stat", path], capture_output=True).returncode == 0:
        violations.append("stat of the directory succeeded while a set was down")
    return violations


def list_violations():
    cluster = BridgedCluster(6)
    writer = cluster.connect_client(raises_errors=True)
    directory = make_directory_on_set(cluster, writer, "directory", 1)
    writer.mkdir(f"{directory}/child", 0o755)
    for index in range(0 if IS_CONTROL else 2100):
        writer.publish_file(f"{directory}/file{index}")
    path = cluster.mount_volume() + directory
    require_within(lambda: IS_CONTROL or os.stat(path).st_nlink == 1, 60, "the directory is wide")
    os.symlink(".", f"{path}/link")
    os.symlink(path, f"{TEST_DIRECTORY}/link")
    descriptor = os.open(path, os.O_RDONLY)
    targets = [path + suffix for suffix in ("", "/", "/.", "/child/..", "/link")]
    violations = set()
    for index, target in enumerate(4 * [*targets, f"{TEST_DIRECTORY}/link", descriptor]):
        writer.mkdir(f"{directory}/new{index}", 0o755)
        if os.stat(target).st_mtime_ns != writer.get_times(f"{directory}/new{index}")[0]:
            violations.add(f"the mtime of {target} is not that of the last create")
    os.close(descriptor)
    return sorted(violations) + ([] if IS_CONTROL else list_outage_violations(cluster, directory, path))


run_test(list_violations)
