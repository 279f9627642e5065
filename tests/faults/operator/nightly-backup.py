"""shoal-backup-project applies `shoal snapshot diff` to a backup, which must then equal the next snapshot,
after seeded random changes. Its restore must too. SHOAL_TEST_SEED selects other changes.
"""
# Properties: seconds=170 cores=2
import contextlib
import mmap
import os
import pathlib
import random
import shutil
import stat
import subprocess
import threading

from harness import (
    MIB,
    LocalCluster,
    encode_acl,
    log,
    read_file,
    require,
    run_shoal,
    run_test,
    write_file,
)
from harness.backup import BACKUP_DIRECTORY, get_latest_generation, get_latest_name, start_backup
from harness.trees import DAY, ODD_NAMES, compare_trees, describe_tree, read_nul_list

ROUND_COUNT = 5
CHANGE_COUNT = 120
WIDENING_THRESHOLD = 64
NAMES = ODD_NAMES + list("abcdefg")


class RandomChanges:
    def __init__(self, root, seed):
        self.root, self.generator = root, random.Random(seed)

    def choose_path(self, is_type=lambda mode: True):
        paths = [path for path in sorted(pathlib.Path(self.root).rglob("*")) if is_type(path.lstat().st_mode)]
        # The entries of the wide directories would crowd out the others.
        weights = [0.05 if path.name.isdigit() else 1 for path in paths]
        return str(self.generator.choices(paths, weights)[0]) if paths else self.root + "/missing"

    def choose_file(self):
        return self.choose_path(lambda mode: not stat.S_ISDIR(mode))

    def choose_name(self):
        directory = self.root if self.generator.random() < 0.2 else self.choose_path(stat.S_ISDIR)
        return f"{directory}/{self.generator.choice(NAMES)}"

    def choose_free_name(self):
        """The name may just have had another inode."""
        path = self.choose_name() if self.generator.random() < 0.7 else self.choose_file()
        self.remove_path(path)
        return path

    def remove_path(self, path):
        if os.path.lexists(path):
            (shutil.rmtree if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)

    def make_content(self):
        return self.generator.randbytes(self.generator.choice([0, 1, 5000, 5000, MIB + 1]))

    def overwrite_file(self):
        """Keeps the size and the times."""
        status = os.stat(path := self.choose_path(stat.S_ISREG))
        with open(path, "r+b") as file:
            file.seek(max(status.st_size - 1, 0))
            file.write(self.generator.randbytes(min(status.st_size, 1)))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    def widen_directory(self):
        directory = self.choose_path(stat.S_ISDIR)
        for index in range(WIDENING_THRESHOLD + 8):
            self.remove_path(f"{directory}/{index}")
            write_file(f"{directory}/{index}", b"wide")

    def replace_directory(self):
        self.remove_path(path := self.choose_path(stat.S_ISDIR))
        os.symlink("..", path)

    def apply_changes(self):
        generator = self.generator

        def choose_inode():
            return self.choose_path(lambda mode: stat.S_ISDIR(mode) or stat.S_ISREG(mode))

        weights, changes = zip(
            (20, lambda: write_file(self.choose_free_name(), self.make_content())),
            (12, lambda: os.mkdir(self.choose_free_name())),
            (3, lambda: os.symlink(generator.choice(NAMES), self.choose_free_name())),
            (3, lambda: os.mkfifo(self.choose_free_name())),
            (10, lambda: os.link(self.choose_file(), self.choose_free_name(), follow_symlinks=False)),
            (6, lambda: os.rename(self.choose_file(), self.choose_name())),
            (5, lambda: os.rename(self.choose_path(stat.S_ISDIR), self.choose_name())),
            (4, lambda: self.remove_path(self.choose_path())),
            (4, lambda: os.chmod(choose_inode(), generator.randrange(0o1000))),
            (1, lambda: os.chmod(self.root, generator.choice([0o755, 0o750, 0o711]))),
            (3, lambda: os.lchown(self.choose_path(), generator.randrange(3), generator.randrange(3))),
            (3, lambda: os.setxattr(choose_inode(), "user.key", generator.randbytes(4))),
            (2, lambda: os.removexattr(choose_inode(), "user.key")),
            (2, lambda: os.setxattr(choose_inode(), "system.posix_acl_access", encode_acl([generator.randrange(9)]))),
            (3, lambda: os.truncate(self.choose_path(stat.S_ISREG), generator.randrange(3 * MIB))),
            (8, self.overwrite_file),
            (1, self.widen_directory),
            (1, self.replace_directory),
        )
        for change in generator.choices(changes, weights, k=CHANGE_COUNT):
            # Some choices are invalid, such as the rename of a directory into itself.
            with contextlib.suppress(OSError):
                change()
        self.widen_directory()


@contextlib.contextmanager
def run_writers(root):
    """Snapshots meanwhile can have an open write of later chunks, and a writable mapping."""
    stop_event = threading.Event()
    write_file(root + "/written", bytes(4 * MIB))
    write_file(root + "/mapped", bytes(2 * MIB))

    def write_files():
        with open(root + "/written", "r+b", 0) as file, open(root + "/mapped", "r+b") as mapped_file:
            with mmap.mmap(mapped_file.fileno(), 0) as mapping:
                while not stop_event.wait(0.02):
                    os.pwrite(file.fileno(), os.urandom(8192), 2 * MIB - 4096)
                    mapping[MIB : MIB + 8] = os.urandom(8)
                    mapping.flush()

    thread = threading.Thread(target=write_files)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def describe_root(root):
    return describe_tree(root) | {".": os.stat(root).st_mode}


class Backup:
    def __init__(self, cluster):
        self.cluster, self.problems, self.generations = cluster, [], {}

    def run_script(self, description, is_incremental=True):
        """Returns the snapshot's tree."""
        backup = start_backup(self.cluster, "/project", stderr=subprocess.PIPE)
        errors = backup.communicate()[1]
        require(backup.returncode == 0, f"{description} exited with {backup.returncode}: {errors}")
        if is_incremental and errors:
            self.problems.append(f"{description} printed {errors}")
        view = self.cluster.mount_volume(options="project=/project,snapshot=" + get_latest_name())
        expected = describe_root(view)
        log(f"{description}: path_count={len(expected)}")
        self.problems += compare_trees(description, describe_root(get_latest_generation()), expected)
        self.generations[get_latest_generation()] = expected
        return expected


def check_commands(cluster, root, base_name):
    """Requires that only access times have changed since the snapshot `base_name`."""
    write_file(root + "/quiet/new", b"")
    cluster.run_checked("snapshot", "create", "/project", "last")
    changes = read_nul_list("snapshot", "diff", "--config", cluster.admin_config, "/project", base_name, "last")
    files = [change for change in changes if not os.path.isdir(f"{root}/{change[5:]}")]
    problems = [] if files == ["copy ./quiet/new"] and "copy ./quiet" in changes else [f"one new file gave {changes}"]
    for exit_code, message, *arguments in (
        (1, "newer than", "/project", "last", base_name),
        (1, "no snapshot", "/project", "missing", "last"),
        (2, "must have 1 to 128", "/project", "", "last"),
        (1, "not the root of its project", "/project/quiet", base_name, "last"),
    ):
        result = cluster.run_admin("snapshot", "diff", *arguments, is_quiet=True)
        if result.returncode != exit_code or message not in result.stderr or result.stdout:
            problems.append(f"{arguments} gave {result.returncode}: {result.stderr}")
    return problems


def check_promise():
    cluster = LocalCluster(6, widening_threshold=WIDENING_THRESHOLD)
    cluster.run_checked("project", "create", "/project")
    mount_point = cluster.mount_volume()
    root = mount_point + "/project"
    os.mkdir(root + "/first")
    changes, backup = RandomChanges(root, int(os.environ.get("SHOAL_TEST_SEED", 1))), Backup(cluster)
    for round_index in range(ROUND_COUNT):
        changes.apply_changes()
        for name in "written", "mapped":
            changes.remove_path(f"{root}/{name}")
        with run_writers(root) if round_index == 2 else contextlib.nullcontext():
            backup.run_script(f"round {round_index}", is_incremental=round_index > 0)
            if round_index == 2:
                backup.run_script("the second snapshot with writers")

    os.makedirs(root + "/quiet/before")
    write_file(root + "/quiet/single", b"single")
    write_file(root + "/quiet/linked", b"linked")
    os.link(root + "/quiet/linked", root + "/quiet/before/link")
    backup.run_script("a new link")
    os.rename(root + "/quiet/before", root + "/quiet/after")
    backup.run_script("the rename of one link's directory")

    write_file(root + "/quiet/unread", b"unread")
    os.utime(root + "/quiet/unread", (DAY, DAY))
    cluster.run_checked("snapshot", "remove", "/project", get_latest_name())
    write_file(BACKUP_DIRECTORY + "/incomplete/leftover", b"")
    expected = backup.run_script("the run after an interruption", is_incremental=False)
    problems = backup.problems
    for path, tree in backup.generations.items():
        problems += compare_trees(f"{path} after all runs", describe_root(path), tree)
    if not os.path.samefile(*(path + "/quiet/single" for path in list(backup.generations)[-2:])):
        problems.append("the full run has copied an unchanged file")
    if os.listdir(BACKUP_DIRECTORY + "/snapshots") != [get_latest_name()]:
        problems.append("the script has kept an earlier snapshot")
    read_file(root + "/quiet/unread")
    problems += check_commands(cluster, root, get_latest_name())

    cluster.run_checked("project", "create", "/restored")
    run_shoal("cp", get_latest_generation(), mount_point + "/restored")
    return problems + compare_trees("the restore", describe_root(mount_point + "/restored"), expected)


run_test(check_promise)
