"""The workers. Each is one process: workloads.py FUNCTION NAME CLIENT..."""
import contextlib
import errno
import functools
import glob
import hashlib
import itertools
import json
import os
import random
import shutil
import stat
import struct
import sys
import time
import zlib

from clients import LIGHT_LOAD_PATH, PosixClient, Record, connect_client, is_running, use_file
from harness import MIB, TEST_DIRECTORY, read_file, run_command, run_shoal

CREATE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL
MAX_STREAM_SIZE = 24 * MIB
BLOCK_SIZE, BLOCK_COUNT, CACHED_FILE_COUNT = 16384, 640, 3
QUOTAS = {"bytes": 24 * MIB, "files": 150}
UNDO_WINDOW_SECONDS = 60


@functools.cache
def get_pattern():
    return hashlib.shake_128(b"pattern").digest(MAX_STREAM_SIZE + 8 * MIB)


def get_pattern_offset(path):
    return zlib.crc32(path.encode()) % (4 * MIB)


def get_stream_content(path, offset, length):
    offset += get_pattern_offset(path)
    return get_pattern()[offset:offset + length]


def read_stream(record, client, path, name_suffix="", **fields):
    """Records the size from fstat, the length of a read to the end, and whether that is a prefix of the content."""
    def read_content(file):
        size, length = client.get_size(file), 0
        while content := client.read_range(file, MIB, length):
            if content != get_stream_content(path, length, len(content)):
                return dict(size=size, length=length, is_prefix=False, zero_count=content.count(0))
            length += len(content)
        return dict(size=size, length=length, is_prefix=True)

    return record.run_call(lambda: use_file(client, path + name_suffix, os.O_RDONLY, read_content), operation="read",
                           client=client.name, path=path, suffix=name_suffix, **fields)


def read_lost_file(record, client, path, stream_paths):
    """Records the length of the file at `path`, and those of `stream_paths` whose content starts with the file's."""
    def read_content(file):
        content = bytearray()
        while data := client.read_range(file, MIB, len(content)):
            content += data
        return dict(length=len(content), stream_paths=[
            stream for stream in stream_paths if get_pattern().startswith(content, get_pattern_offset(stream))])

    record.run_call(lambda: use_file(client, path, os.O_RDONLY, read_content), operation="read", path=path)


def write_stream(record, client, path):
    """Ignores errors, as a careless program does, and so shows whether later calls report them too."""
    def run_call(operation, function, **fields):
        return record.run_call(function, operation=operation, client=client.name, path=path, **fields)

    files = []
    flags = CREATE_FLAGS | (os.O_APPEND if client.name[0] == "m" and random.random() < 0.2 else 0)
    if run_call("create", lambda: files.append(client.open_file(path + ".tmp", flags)),
                is_append=flags != CREATE_FLAGS)["error"]:
        return None
    max_length, write_count = random.choice([(300, 40), (9000, 8), (9000, 300), (70000, 60), (3 * MIB, 7), (4096, 1)])
    offset, error_count = 0, 0
    for _ in range(random.randint(1, write_count)):
        content = get_stream_content(path, offset, random.randint(1, max_length))
        line = run_call("write", lambda: client.write_range(files[0], content, offset), offset=offset,
                        length=len(content))
        offset += line["result"] or 0
        if line["error"] == "ETIMEDOUT" and flags != CREATE_FLAGS:
            break  # The append may have taken effect, so the offset of the next one is unknown.
        if (error_count := error_count + bool(line["error"])) > 2:
            break
        if random.random() < 0.5 / write_count:
            run_call("fsync", lambda: client.sync_file(files[0]))
        if random.random() < 4 / write_count:
            time.sleep(random.choice([0.001, 0.005, 0.02, 0.1]))
    if random.random() < 0.5:
        run_call("fsync", lambda: client.sync_file(files[0]))
    run_call("close", lambda: client.close_file(files[0]))
    return ".tmp" if run_call("rename", lambda: client.change_path("rename", path + ".tmp", path))["error"] else ""


def write_streams(record, name, client, verifier):
    pending_paths = []
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        path = f"/streams/{index % 4}/{name}-{index}"
        with contextlib.suppress(FileExistsError):
            os.symlink(path, f"{TEST_DIRECTORY}/new-{name}")
        os.rename(f"{TEST_DIRECTORY}/new-{name}", f"{TEST_DIRECTORY}/stream-{name}")
        if (suffix := write_stream(record, client, path)) is None:
            time.sleep(0.3)
        elif suffix == "" and index % 25:  # The others stay for the audit.
            pending_paths.append(path)
        if len(pending_paths) > 15 and not read_stream(record, verifier, path := pending_paths.pop(0))["error"]:
            record.run_call(lambda: verifier.change_path("unlink", path), operation="unlink", client=verifier.name,
                            path=path)


def read_streams(record, name, *clients):
    """Reads files that are being written. That recalls their write leases, or revokes those of a silent client."""
    while is_running():
        time.sleep(random.uniform(0.1, 0.8))
        if links := glob.glob(TEST_DIRECTORY + "/stream-*"):
            read_stream(record, random.choice(clients), os.readlink(random.choice(links)), ".tmp")


def make_blocks(first_block, block_count, version):
    blocks = range(first_block, first_block + block_count)
    return b"".join(struct.pack("II", block, version) * (BLOCK_SIZE // 8) for block in blocks)


def overwrite_blocks(record, name, *clients):
    path = "/work/" + name
    for version in itertools.takewhile(lambda _: is_running(), itertools.count(1)):
        time.sleep(random.choice([0, 0, 0.01, 0.1, 0.5, 1.5, 4]))
        first_block = random.randrange(BLOCK_COUNT)
        block_count = min(random.choice([1, 3, 40]), BLOCK_COUNT - first_block)
        content, start = make_blocks(first_block, block_count, version), time.time()
        while True:
            client = random.choice(clients)
            with contextlib.suppress(OSError):
                if use_file(client, path, os.O_WRONLY,
                            lambda file: client.write_range(file, content, first_block * BLOCK_SIZE)) == len(content):
                    break
            time.sleep(0.1)
        record.add_line(operation="write", client=client.name, path=path, first_block=first_block,
                        block_count=block_count, start=start, end=time.time(), error=None)


def read_blocks(record, name, client):
    def read_versions(file, first_block, block_count):
        content = client.read_range(file, block_count * BLOCK_SIZE, first_block * BLOCK_SIZE)
        versions = [struct.unpack_from("4xI", content, offset)[0] for offset in range(0, len(content), BLOCK_SIZE)]
        expected = b"".join(make_blocks(first_block + index, 1, version) for index, version in enumerate(versions))
        return versions if content == expected and len(versions) == block_count else "damaged"

    def read_repeatedly(path, open_time, file):
        is_sequential, step, first_block = random.random() < 0.5, random.choice([1, 8, 32]), 0
        for _ in range(random.choice([5, 50, 500])):
            first_block = first_block % BLOCK_COUNT if is_sequential else random.randrange(BLOCK_COUNT - step)
            if record.run_call(lambda: read_versions(file, first_block, step), operation="read", client=client.name,
                               path=path, first_block=first_block, open_time=open_time)["error"] or not is_running():
                return
            first_block += step
            time.sleep(0.004)

    while is_running():
        path = f"/work/cached{random.randrange(CACHED_FILE_COUNT)}"
        try:
            use_file(client, path, os.O_RDONLY, functools.partial(read_repeatedly, path, time.time()))
        except OSError:
            time.sleep(0.2)


def draw_name_operation(directory):
    """Returns (description, function of a client)."""
    first, second = (f"{directory}/{random.choice(['a', 'a.tmp', 'a', 'a.tmp', 'b', 'd/a'])}" for _ in range(2))
    child, content, offset = f"{directory}/{random.choice('dde')}", random.randbytes(20), random.choice([0, 10, 30])
    mode = random.choice([0o700, 0o755, 0o750])

    def write_content(flags):
        return lambda client: use_file(client, first, flags, lambda file: client.write_range(file, content, offset))

    def change_path(*arguments):
        return arguments, lambda client: client.change_path(*arguments)

    def observe_path(method, path):
        return (method, path), lambda client: getattr(client, method)(path)

    observations = [
        observe_path("get_attributes", first), observe_path("get_attributes", second),
        observe_path("get_attributes", child), observe_path("list_names", random.choice([directory, child])),
        (("read", first), lambda client: use_file(client, first, os.O_RDONLY,
                                                  lambda file: client.read_range(file, 100, 0).hex())),
    ]
    return random.choice(observations * 3 + [
        *[(("create", first), write_content(CREATE_FLAGS))] * 3, (("write", first), write_content(os.O_WRONLY)),
        (("replace", first), write_content(os.O_WRONLY | os.O_CREAT | os.O_TRUNC)),
        change_path("rename", first, second), change_path("rename", second, first), change_path("unlink", first),
        change_path("chmod", random.choice([first, child]), mode), change_path("truncate", first, offset),
        change_path("mkdir", child, 0o755), change_path("rmdir", child), change_path("link", first, second),
        change_path("rename", directory + "/d", directory + "/e"),
    ])


def compare_names(record, name, *clients):
    """Clients take turns in new directories, without pauses. A local directory gives each expected result."""
    reference = PosixClient("reference", f"{TEST_DIRECTORY}/reference-{name}")
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        directory, pair = f"/work/names/{name}-{index}", random.sample(clients, 2)
        os.makedirs(reference.root + directory)
        if record.run_call(lambda: pair[0].change_path("mkdir", directory, 0o755), operation="mkdir",
                           client=pair[0].name, expected=[None, None])["error"]:
            continue
        for _ in range(40):
            (description, function), client = draw_name_operation(directory), random.choice(pair)
            try:
                expected = [function(reference), None]
            except OSError as error:
                expected = [None, errno.errorcode[error.errno]]
            line = record.run_call(lambda: function(client), operation=description[0], arguments=description[1:],
                                   client=client.name, expected=expected)
            if [line["result"], line["error"]] != expected:
                break
        shutil.rmtree(reference.root)
        time.sleep(0.03)


def get_tree_digest(root):
    entries = []
    for directory, directory_names, file_names in os.walk(root, onerror=raise_error):
        for name in directory_names + file_names:
            status = os.stat(path := f"{directory}/{name}")
            checksum = zlib.crc32(read_file(path)) if stat.S_ISREG(status.st_mode) else None
            entries.append((path[len(root):], status.st_mode, checksum))
    return hashlib.sha1(repr(sorted(entries)).encode()).hexdigest()[:16]


def raise_error(error):
    raise error


def draw_tree_change(reference, root, index):
    """Returns a function of a client that makes one atomic change."""
    directories = [path[len(reference.root):] for path, _, _ in os.walk(reference.root + root)]
    files = [f"{path[len(reference.root):]}/{name}" for path, _, names in os.walk(reference.root + root)
             for name in names]
    new_path = f"{random.choice([root, random.choice(directories)])}/n{index}"
    kind = random.choice(["create", "create", "write", "write", "write", "rename", "replace", "unlink", "chmod",
                          "truncate", "directory"] if len(files) > 30 else ["create"])
    if kind == "create" and len(files) < 60:
        return lambda client: use_file(client, new_path, CREATE_FLAGS, lambda file: None)
    path = random.choice(files)
    if kind == "write":
        size = os.path.getsize(reference.root + path)
        offset = random.choice([0, size, random.randint(0, size), size + MIB * (size < MIB and index % 4 == 0)])
        length = min(random.choice([10, 5000, 200000]), MIB - offset % MIB, size - offset if offset < size else MIB)
        content = random.randbytes(length)
        return lambda client: use_file(client, path, os.O_WRONLY,
                                       lambda file: client.write_range(file, content, offset))
    arguments = dict(rename=("rename", path, new_path), replace=("rename", path, random.choice(files)),
                     chmod=("chmod", path, random.choice([0o600, 0o640, 0o755])),
                     truncate=("truncate", path, random.choice([0, 100, 70000, MIB + 5])),
                     directory=("mkdir", new_path, 0o755) if len(directories) < 6 else
                     ("rename", directories[-1], f"{root}/n{index}")).get(kind, ("unlink", path))
    return lambda client: client.change_path(*arguments)


def change_tree(record, name, client):
    reference, root = PosixClient("reference", f"{TEST_DIRECTORY}/reference-{name}"), "/history/" + name
    os.makedirs(reference.root + "/history")
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        change = draw_tree_change(reference, root, index) if index else (
            lambda client: client.change_path("mkdir", root, 0o755))
        change(reference)
        digest = get_tree_digest(reference.root + root)
        if record.run_call(lambda: change(client), operation="change", client=client.name, tree=name,
                           digest=digest)["error"]:
            return
        time.sleep(0.01)


def run_json_command(*arguments):
    result = run_shoal(*arguments, "--json", "--config", TEST_DIRECTORY + "/admin.toml", check=False)
    if result.returncode != 0:
        raise OSError(errno.ECOMM, result.stderr[-2000:])
    return json.loads(result.stdout)


def read_snapshot(record, name, snapshot, **fields):
    """`snapshot` is a name, or @ and a time of the undo window."""
    path, method = f"{TEST_DIRECTORY}/copy-{name}", random.choice(["cp", "mount"])
    options = ["--at" if snapshot[0] == "@" else "--snapshot", snapshot, "--config", TEST_DIRECTORY + "/client.toml"]

    def read_digests():
        if method == "mount":
            os.mkdir(path)
        arguments = ["--project", "/history", path] if method == "mount" else ["shoal:/history", path]
        if (result := run_shoal(method, *options, *arguments, check=False)).returncode != 0:
            raise OSError(errno.ECOMM, result.stderr[-2000:])
        return {tree: get_tree_digest(f"{path}/{tree}") for tree in os.listdir(path)}

    record.run_call(read_digests, operation="read", client=method, snapshot=snapshot, **fields)
    if method == "mount":
        run_command("umount", "--lazy", path, check=False)
    shutil.rmtree(path, ignore_errors=True)


def take_snapshots(record, name):
    snapshots = []
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        snapshot = f"{name}-{index}"
        if not record.run_call(lambda: run_json_command("snapshot", "create", "/history", snapshot)["time"],
                               operation="create", client="cli", snapshot=snapshot)["error"]:
            snapshots.append(snapshot)
            read_snapshot(record, name, snapshot)
            read_snapshot(record, name, random.choice(snapshots))
        if len(snapshots) > 8:
            snapshot = snapshots.pop(random.randrange(len(snapshots)))
            record.run_call(lambda: run_json_command("snapshot", "remove", "/history", snapshot) and None,
                            operation="remove", client="cli", snapshot=snapshot)


def read_stream_snapshots(record, name):
    """Takes snapshots of streams that are being written, and reads each twice."""
    mount_point = f"{TEST_DIRECTORY}/view-{name}"
    client = PosixClient("snapshot", mount_point)
    os.makedirs(mount_point + "/streams")
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        paths, snapshot = list(map(os.readlink, glob.glob(TEST_DIRECTORY + "/stream-*"))), f"{name}-{index}"
        with contextlib.suppress(OSError):
            start = time.time()
            run_json_command("snapshot", "create", "/streams", snapshot)
            interval = [start, time.time()]
            for _ in range(2):
                options = ["--config", TEST_DIRECTORY + "/client.toml", "--project", "/streams", "--snapshot", snapshot]
                if run_shoal("mount", *options, mount_point + "/streams", check=False).returncode != 0:
                    break
                for path, suffix in itertools.product(paths, ("", ".tmp")):
                    read_stream(record, client, path, suffix, snapshot=snapshot, interval=interval)
                run_command("umount", "--lazy", mount_point + "/streams")
                time.sleep(1)
            run_json_command("snapshot", "remove", "/streams", snapshot)


def read_undo_window(record, name):
    first_time = time.time() + 12
    while is_running():
        time.sleep(1)
        if (now := time.time()) > first_time + 10:
            read_snapshot(record, name, f"@{int(random.uniform(max(first_time, now - UNDO_WINDOW_SECONDS + 15), now))}")


def fill_quota(record, name, *clients):
    """Fills the project /`name` until EDQUOT, removes half of its files, and starts again."""
    sizes, directories = {}, [f"/{name}/{index}" for index in range(6)]

    def get_usage():
        return dict(bytes=sum(-(-size // 4096) * 4096 for size in sizes.values()), files=len(sizes) + 7)

    def write_content(client, file, size):
        offset = 0
        while offset < size:
            offset += client.write_range(file, bytes([1]) * (size - offset), offset)

    for directory in directories:
        clients[0].change_path("mkdir", directory, 0o755)
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        client, path = random.choice(clients), f"{random.choice(directories)}/{index}"
        size = random.choice([1, 5000, 100000, 300000, 300000, 2 * MIB + 5]) if name == "bytes" else 10
        sizes[path] = size
        line = record.run_call(
            lambda: use_file(client, path, CREATE_FLAGS, lambda file: write_content(client, file, size)),
            operation="write", client=client.name, project=name, usage=get_usage()[name])
        if line["error"] or get_usage()[name] > 3 * QUOTAS[name]:
            for removed_path in {path, *random.sample(sorted(sizes), len(sizes) // 2)}:
                with contextlib.suppress(FileNotFoundError):
                    client.change_path("unlink", removed_path)
                del sizes[removed_path]
        if index % 10 == 0:
            record.run_call(lambda: run_json_command("project", "usage", "/" + name), operation="usage", client="cli",
                            project=name, expected=get_usage())
        time.sleep(0.04)


if __name__ == "__main__":
    function_name, worker_name, *client_names = sys.argv[1:]
    worker_record = Record(f"{function_name}.{worker_name}", has_pauses=os.path.exists(LIGHT_LOAD_PATH))
    globals()[function_name](worker_record, worker_name, *map(connect_client, client_names))
