"""Commands, helper programs, threads and the state of processes."""
import contextlib
import glob
import os
import pathlib
import re
import subprocess
import threading

from .checks import TEST_DIRECTORY, require, require_timing, require_within

SUITE_DIRECTORY = pathlib.Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = os.path.abspath(os.environ.get("SHOAL_BUILD", SUITE_DIRECTORY / "../../build"))
SHOAL = BUILD_DIRECTORY + "/bin/shoal"
USER_ID = 2001


def run_command(*arguments, check=True, timeout=170, **options):
    arguments = list(map(str, arguments))
    result = subprocess.run(arguments, capture_output=True, text=True, errors="replace", timeout=timeout, **options)
    require(
        not check or result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr[-2000:]}"
    )
    return result


def run_shoal(*arguments, **options):
    return run_command(SHOAL, *arguments, **options)


def compile_program(source_name, *link_options):
    """Compiles workloads/`source_name` into TEST_DIRECTORY, and returns the path of the program."""
    source = SUITE_DIRECTORY / "workloads" / source_name
    program = f"{TEST_DIRECTORY}/{source.stem}"
    compiler = ["clang-19", "-D_GNU_SOURCE"] if source.suffix == ".c" else ["clang++-19", "-std=c++20", "-O2"]
    paths = [f"-I{SUITE_DIRECTORY}/../../include", f"-L{BUILD_DIRECTORY}/lib", f"-Wl,-rpath,{BUILD_DIRECTORY}/lib"]
    run_command(*compiler, "-pthread", source, "-o", program, *paths, *link_options)
    return program


def make_faketime_prefix(*variables):
    """Returns a command prefix that changes the wall clock as the libfaketime `variables` specify."""
    return [
        "env",
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "NO_FAKE_STAT=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "FAKETIME_DISABLE_SHM=1",
        *variables,
    ]


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def signal_processes(process_ids, signal_number):
    for process_id in process_ids:
        os.kill(process_id, signal_number)


def become_user():
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)


def list_children(process_id):
    children = []
    for path in glob.glob(f"/proc/{process_id}/task/*/children"):
        with contextlib.suppress(OSError), open(path) as file:  # The thread may have ended.
            children += map(int, file.read().split())
    return children


def read_status_field(process_id, field_name):
    with open(f"/proc/{process_id}/status") as status:
        return int(re.search(field_name + r":\s+(\d+)", status.read())[1])


def delay_system_calls(process_id, call_name, delay_seconds, path=None):
    """Delays each such call of the process, or those on `path`. Killing the returned tracer resumes them."""
    options = [f"--trace={call_name}", f"--inject={call_name}:delay_enter={delay_seconds}s", f"--attach={process_id}"]
    tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *options, *[f"--trace-path={path}"] * bool(path)])

    def is_each_thread_traced():
        with contextlib.suppress(OSError):  # A thread may have ended.
            return all(read_status_field(name, "TracerPid") for name in os.listdir(f"/proc/{process_id}/task"))

    require_within(is_each_thread_traced, 60, "strace has attached")
    return tracer


def replace_memory(descriptor, address, expected, replacement):
    """Returns False, and writes nothing, if the running process has reused that memory since it was read."""
    return os.pread(descriptor, len(expected), address) == expected and os.pwrite(descriptor, replacement, address) > 0


def flip_bit_in_memory(process_id, value, prepare_copy=lambda descriptor, address: None):
    """Flips the lowest bit of the first byte in each copy of `value` in the process's private memory.

    Before each flip, `prepare_copy` gets a descriptor of that memory and the address of the copy.
    """
    copy_count = 0
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory, open(f"/proc/{process_id}/maps") as maps:
        for addresses in re.findall(r"^(\w+)-(\w+) rw-p", maps.read(), re.MULTILINE):
            begin, end = (int(address, 16) for address in addresses)
            with contextlib.suppress(OSError):  # The process may have unmapped the range.
                for match in re.finditer(re.escape(value), os.pread(memory.fileno(), end - begin, begin)):
                    prepare_copy(memory.fileno(), begin + match.start())
                    copy_count += replace_memory(memory.fileno(), begin + match.start(), value, bytes([value[0] ^ 1]))
    require_timing(copy_count, f"process_id={process_id} has no copy of the value in memory")
