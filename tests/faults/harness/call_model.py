"""Compares seeded sequences of calls that never overlap with a model of one file.

Each caller then exits, sleeps or stays runnable, so that /proc proves the end of its call or does not.
The environment variable SEEDS=FIRST..LAST selects the sequences.
"""
import contextlib
import errno
import os
import random
import select
import signal
import stat
import time

from .checks import log
from .files import read_file, write_file

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1..40").split(".."))
STEP_COUNT = 24
MAX_CALL_SECONDS = 5
MAX_RUN_SECONDS = 150
MAX_LIVE_CALLER_COUNT = 3


def write_content(path, flags, content, offset=None):
    descriptor = os.open(path, os.O_WRONLY | flags)
    os.write(descriptor, content) if offset is None else os.pwrite(descriptor, content, offset)
    os.close(descriptor)


def choose_change(generator, model, path):
    """Applies a change to `model`, and returns its name and the call that makes it."""
    names = ["utime", "chown", "link"]
    if not model["is_symlink"]:
        names += ["chmod", "truncate", "append", "rewrite", "pwrite", "setxattr"]
    name = generator.choice(names + ["unlink"] * (model["link_count"] > 1))
    content = generator.randbytes(generator.choice([1, 50, 4096, 9000]))
    old_content = model["content"]
    if name == "utime":
        return name, lambda: os.utime(path, follow_symlinks=False)
    if name == "chown":
        model["uid"] = generator.choice([0, 1000, 1001])
        return name, lambda: os.lchown(path, model["uid"], -1)
    if name == "link":
        model["link_count"] += 1
        return name, lambda: os.link(path, f"{path}.{model['link_count']}", follow_symlinks=False)
    if name == "unlink":
        model["link_count"] -= 1
        return name, lambda: os.unlink(f"{path}.{model['link_count'] + 1}")
    if name == "setxattr":
        return name, lambda: os.setxattr(path, "user.name", content[:50])
    if name == "chmod":
        model["mode"] = generator.choice([0o644, 0o444, 0o600])
        return name, lambda: os.chmod(path, model["mode"])
    if name == "truncate":
        size = generator.choice([0, 10, 5000, 20000])
        model["content"] = old_content[:size].ljust(size, b"\0")
        return name, lambda: os.truncate(path, size)
    if name == "pwrite":
        offset = generator.choice([0, len(old_content) // 2, len(old_content)])
        model["content"] = old_content[:offset] + content + old_content[offset + len(content) :]
        return name, lambda: write_content(path, 0, content, offset)
    model["content"] = old_content + content if name == "append" else content
    return name, lambda: write_content(path, os.O_APPEND if name == "append" else os.O_TRUNC, content)


def find_difference(model, path, reads_content):
    status = os.lstat(path)
    actual = (status.st_size, stat.S_IMODE(status.st_mode), status.st_uid, status.st_nlink)
    expected = (len(model["content"]), model["mode"], model["uid"], model["link_count"])
    if actual != expected:
        return f"{actual} instead of {expected}"
    if reads_content and not model["is_symlink"] and read_file(path) != model["content"]:
        return "wrong content"


def run_caller(call, final_state, caller_ids):
    """Returns the call's error, or an empty string."""
    reader, writer = os.pipe()
    if (caller_id := os.fork()) == 0:
        try:
            result = call() or ""
        except OSError as error:
            result = errno.errorcode[error.errno]
        except Exception as error:
            result = repr(error)
        os.write(writer, b"." + result.encode())
        os.nice(19)
        while final_state != "exits":
            if final_state == "sleeps":
                time.sleep(100)
        os._exit(0)
    os.close(writer)
    caller_ids.append(caller_id)
    has_result = select.select([reader], [], [], MAX_CALL_SECONDS + 15)[0]
    result = os.read(reader, 1000).decode() if has_result else ""
    os.close(reader)
    return result[1:] if result else "no result"


def end_callers(caller_ids, remaining_count):
    while len(caller_ids) > remaining_count:
        with contextlib.suppress(ProcessLookupError):
            os.kill(caller_ids.pop(0), signal.SIGKILL)


def run_sequence(seed, roots, durations, keeps_file_open, vary_call):
    generator, caller_ids, history = random.Random(seed), [], []
    model = dict(is_symlink=generator.random() < 0.15, content=b"initial", uid=0, link_count=1)
    model["mode"] = 0o777 if model["is_symlink"] else 0o644
    directory = generator.choice(["", "/directory"])
    first_path = f"{roots['a']}{directory}/file{seed}"
    os.symlink("initial", first_path) if model["is_symlink"] else write_file(first_path, model["content"])
    descriptors = []
    if keeps_file_open and not model["is_symlink"]:
        for root in roots.values():
            flags = generator.choice([os.O_PATH, os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND])
            descriptors.append(os.open(f"{root}{directory}/file{seed}", flags))
    try:
        for _ in range(STEP_COUNT):
            mount_name = generator.choice(list(roots))
            path = f"{roots[mount_name]}{directory}/file{seed}"
            if generator.random() < 0.6:
                name, call = choose_change(generator, model, path)
            else:
                name = generator.choice(["stat", "read"])
                call = lambda: find_difference(model, path, name == "read")  # noqa: E731
            final_state = generator.choice(["exits", "sleeps", "computes", "computes"])
            if vary_call:
                name, call = vary_call(generator, model, path, name, call)
            history.append(f"{mount_name}:{name}/{final_state}")
            start_time = time.monotonic()
            result = run_caller(call, final_state, caller_ids)
            durations.append((round(time.monotonic() - start_time, 2), seed, len(history), history[-1]))
            if result or durations[-1][0] > MAX_CALL_SECONDS:
                return f"seed {seed}: {result or 'success'} after {durations[-1][0]} s in {' '.join(history)}"
            end_callers(caller_ids, MAX_LIVE_CALLER_COUNT)
    finally:
        end_callers(caller_ids, 0)
        for descriptor in descriptors:
            os.close(descriptor)


def compare_sequences(roots, keeps_file_open=False, vary_call=None):
    """Returns the failures. `roots` maps names, which include "a", to mount points.

    vary_call(generator, model, path, name, call) returns the name and the call that replace those of a step.
    """
    os.mkdir(roots["a"] + "/directory")
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # A blocked caller must not delay the next sequence.
    failures, durations, deadline = [], [], time.monotonic() + MAX_RUN_SECONDS
    for seed in range(FIRST_SEED, LAST_SEED + 1):
        if failure := run_sequence(seed, roots, durations, keeps_file_open, vary_call):
            log(failure)
            failures.append(failure.split(" in ")[0])
        if time.monotonic() > deadline:
            break
    log(f"{len(failures)} of {seed - FIRST_SEED + 1} sequences failed; {len(durations)} calls")
    log(f"{sum(item[0] > 0.9 for item in durations)} calls took over 0.9 s; slowest: {sorted(durations)[-8:]}")
    return failures
