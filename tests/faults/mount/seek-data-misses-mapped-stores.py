"""SEEK_DATA and st_blocks report the stores to a shared mapping as holes, so cp and tar -S copy zeros."""
# Properties: seconds=10 timeout=170
import mmap
import os
import subprocess

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, log, run_test

FILE_SIZE = 4 << 20
CONTENT = b"ACGT" * (FILE_SIZE // 4)


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def start_writer(path):
    """Forks a process that fills the file through a mapping, and keeps that until the result is closed."""
    ready_reader, ready_writer = os.pipe()
    exit_reader, exit_writer = os.pipe()
    if os.fork() == 0:
        os.close(exit_writer)
        descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
        os.ftruncate(descriptor, FILE_SIZE)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        mapping[:] = CONTENT
        if IS_CONTROL:
            mapping.flush()
        os.write(ready_writer, b"x")
        os.read(exit_reader, 1)
        os._exit(0)
    os.close(ready_writer)
    if os.read(ready_reader, 1) != b"x":
        raise RuntimeError("the writer has failed")
    return exit_writer


def check_promise(cluster):
    first, second = (mount.path for mount in cluster.mounts)
    local = TEST_DIRECTORY
    os.mkdir(local + "/extracted")
    cases = [  # (label, writer's directory, command, path of the copy)
        ("local file system, cp", local, f"cp {local}/NAME {local}/NAME.copy", f"{local}/NAME.copy"),
        ("same mount, cp", first, f"cp {first}/NAME {first}/NAME.copy", f"{first}/NAME.copy"),
        ("other mount, cp", first, f"cp {second}/NAME {local}/NAME.copy", f"{local}/NAME.copy"),
        (
            "other mount, tar -S",
            first,
            f"tar -C {second} -cS NAME | tar -C {local}/extracted -x",
            f"{local}/extracted/NAME",
        ),
        ("other mount, shoal cp", first, f"{SHOAL} cp {second}/NAME {second}/NAME.copy", f"{second}/NAME.copy"),
    ]
    wrong_count = 0
    for index, (label, directory, command, copy_path) in enumerate(cases):
        name = f"matrix{index}"
        exit_writer = start_writer(f"{directory}/{name}")
        result = subprocess.run(
            ["timeout", "60", "bash", "-o", "pipefail", "-c", command.replace("NAME", name)],
            capture_output=True,
            text=True,
        )
        os.close(exit_writer)
        os.wait()
        if result.returncode != 0:
            log(f"{label}: refused: {result.stderr.strip()}")
            continue
        with open(copy_path.replace("NAME", name), "rb") as copy_file:
            copy = copy_file.read()
        log(f"{label}: exit code 0, {copy.count(0)} of {len(copy)} bytes of the copy are zeros")
        wrong_count += copy != CONTENT
    return wrong_count != 0


run_test(check_promise, start_cluster())
