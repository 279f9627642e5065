"""shoal find agrees with a plain walk for every criterion and output, in the live tree and in a snapshot. It refuses
wrong arguments, and reports every failure in its exit code.
"""
# Properties: seconds=60
import fnmatch
import json
import os
import random
import shutil
import stat
import subprocess
import time

from harness import SHOAL, LocalCluster, become_user, make_user_directory, run_shoal, run_test, write_file
from harness.trees import DAY, ODD_NAMES, find_paths, list_files

problems = []


def expect_equal(description, actual, expected):
    if isinstance(actual, list):
        actual, expected = sorted(actual), sorted(expected)
    if actual != expected:
        problems.append(f"{description}: actual={actual!r:.600} expected={expected!r:.600}")


def create_tree(root, now):
    generator = random.Random(1)
    directories = [root, root + "/wide", root + "/a", root + "/a/b.tmp", root + "/a/b.tmp/c\n"]
    for directory in directories[1:]:
        os.mkdir(directory)
    paths = [f"{root}/wide/{index}.{generator.choice(['tmp', 'bam'])}" for index in range(200)]
    paths += [f"{directory}/{name}" for directory in directories for name in ODD_NAMES]
    for path in paths:
        write_file(path, b"x")
        os.truncate(path, generator.choice([0, 1, 4095, 4096, 4097, 1 << 30]))
        os.chown(path, generator.choice([0, 1234]), generator.choice([0, 77]))
        os.utime(path, tuple(now - generator.choice([0.5, 10.5, 100.5, -3]) * DAY for _ in range(2)))
    for index, path in enumerate(paths[:20]):
        os.rename(path, f"{root}/a/renamed{index}.tmp")
    os.link(paths[30], root + "/a/link")
    os.symlink("wide", root + "/symlink")
    os.mkfifo(root + "/fifo")


def check_criteria(root, files, now, *options):
    for arguments, predicate in (
        ("", lambda name, file: True),
        ("--older-than 10d", lambda name, file: file.st_mtime < now - 10 * DAY),
        ("--older-than 1d --newer-than 2w", lambda name, file: now - 14 * DAY < file.st_mtime < now - DAY),
        ("--not-accessed-for 90d", lambda name, file: file.st_atime < now - 90 * DAY),
        ("--accessed-within 1d", lambda name, file: file.st_atime > now - DAY),
        ("--min-size 4KiB", lambda name, file: file.st_size >= 4096),
        ("--min-size 1 --max-size 4096", lambda name, file: 1 <= file.st_size <= 4096),
        ("--max-size 0", lambda name, file: file.st_size == 0),
        ("--user root --group 77", lambda name, file: (file.st_uid, file.st_gid) == (0, 77)),
        ("--user 1234 --name *.tmp", lambda name, file: file.st_uid == 1234 and name.endswith(".tmp")),
        ("--name [!0-9]*", lambda name, file: fnmatch.fnmatchcase(name, "[!0-9]*")),
    ):
        expected = [path for path, file in files.items() if predicate(os.path.basename(path), file)]
        expect_equal(f"a match for {arguments}", bool(expected), True)
        expect_equal(f"{arguments} {options}", find_paths(root, *arguments.split(), *options), expected)


def check_outputs(root, files):
    result = json.loads(run_shoal("find", root, "--json").stdout)
    lines = run_shoal("find", root).stdout.split("\n")[:-1]
    expect_equal("the escaped paths", [file["path"] for file in result["files"]], lines)
    expect_equal("the sizes", [file["size"] for file in result["files"]], [file.st_size for file in files.values()])
    expect_equal("the counts", (result["file_count"], result["directory_count"]), (len(files), 5))
    histograms = json.loads(run_shoal("find", root, "--json", "--histogram").stdout)["histograms"]
    for name, key, minimum, predicate in (
        ("size", "min_bytes", 4096, lambda file: file.st_size in (4096, 4097)),
        ("modification_age", "min_seconds", 7 * DAY, lambda file: (time.time() - file.st_mtime) // DAY == 10),
        ("access_age", "min_seconds", 0, lambda file: time.time() - file.st_atime < DAY),
    ):
        sizes = [file.st_size for file in files.values() if predicate(file)]
        expected = {key: minimum, "file_count": len(sizes), "bytes": sum(sizes)}
        expect_equal(name, next(bucket for bucket in histograms[name] if bucket[key] == minimum), expected)
    expect_equal("the table", "MODIFICATION AGE" in run_shoal("find", root, "--histogram").stdout, True)
    expect_equal("a file as PATH", find_paths(root + "/fifo"), [root + "/fifo"])
    expect_equal("a file that does not match", find_paths(root + "/fifo", "--min-size=1"), [])
    with open("/dev/full", "wb") as output:
        expect_equal("a full output", subprocess.run([SHOAL, "find", root], stdout=output).returncode, 1)


def check_wrong_arguments(root):
    for message, *arguments in (
        ("needs a criterion", root),
        ("No such file", root + "/missing", "--min-size=0"),
        ("Not a directory", root + "/symlink/", "--min-size=0"),
        ("not on a ShoalFS mount", "/usr/missing", "--min-size=0"),
        ("not expected", root, "--name", "a.tmp", "b.tmp"),
        ("unexpected argument", root, "--min-size=0", "--delete", "--", "--older-than=1d"),
        ("invalid duration", root, "--older-than=90"),
        ("invalid duration", root, "--older-than=-1d"),
        ("invalid duration", root, "--min-size=0", "--older-than", ""),
        ("invalid size", root, "--min-size=1x"),
        ("no file can match", root, "--min-size=2", "--max-size=1"),
        ("no file can match", root, "--older-than=2d", "--newer-than=1d"),
        ("at least 1d", root, "--not-accessed-for=23h"),
        ("neither a user", root, "--user=missing-user"),
        ("neither a group", root, "--group=4294967296"),
        ("no name matches", root, "--name=a/b"),
        ("no name matches", root, "--name", ""),
        ("at most 1", root, "--name=*.tmp", "--name=*.bam"),
        ("excludes", root, "--min-size=0", "--snapshot=first"),
        ("excludes", root, "--min-size=0", "--json", "--print0"),
    ):
        result = run_shoal("find", "--delete", *arguments, check=False)
        if result.returncode == 0 or message.lower() not in result.stderr.lower() or result.stdout:
            problems.append(f"{arguments} gave {result.returncode}: {result.stderr}")


def check_permissions(cluster, root):
    """The executable and the settings are copied to where a user can read them."""
    directory = make_user_directory()
    executable = shutil.copy(SHOAL, directory)
    shutil.copytree(cluster.directory, directory + "/cluster", ignore=shutil.ignore_patterns("*servers"))
    subprocess.run(["chmod", "-R", "a+rX", directory], check=True)
    os.chmod(root + "/a", 0o700)
    os.chmod(root + "/wide", 0o1777)
    command = [executable, "find", f"--config={directory}/cluster/client.toml", "shoal:/project", "--name=*.tmp"]
    for options, message in ([], "a: Permission denied"), (["--delete"], "Operation not permitted"):
        result = subprocess.run(command + options, preexec_fn=become_user, capture_output=True, text=True)
        actual = result.returncode, message in result.stderr, "/wide/" in result.stdout
        expect_equal(f"a user's {options}: {result.stderr:.300}", actual, (1, True, not options))


def check_promise():
    cluster = LocalCluster(6, widening_threshold=64)
    cluster.run_checked("project", "create", "/project")
    root, now = cluster.mount_volume() + "/project", time.time()
    create_tree(root, now)
    files = list_files(root)
    check_criteria(root, files, now)
    check_outputs(root, files)
    cluster.run_checked("snapshot", "create", "/project", "first")
    check_wrong_arguments(root)
    check_permissions(cluster, root)
    expect_equal("the files after the refusals", list(list_files(root)), list(files))

    expected = [path for path, file in files.items() if file.st_size >= 4096 and stat.S_ISREG(file.st_mode)]
    expect_equal("the removed files", find_paths(root + "/.", "--min-size=4096", "--name=missing", "--delete"), [])
    expect_equal("the removed files", find_paths(root, "--min-size=4096", "--delete"), expected)
    expect_equal("the remaining files", list(list_files(root)), files.keys() - expected)
    expect_equal("the removal of PATH", find_paths(root + "/fifo", "--name=fifo", "--delete"), [root + "/fifo"])
    expect_equal("a removal below .", find_paths(root + "/.", "--name=symlink", "--delete"), [root + "/./symlink"])
    check_criteria(root, files, now, "--snapshot=first")
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
