"""One mount appends to files, truncates them and loads from their mappings. It is stopped once, for 3.2 s.

No other client uses the files. Every call must return soon after SIGCONT. With --control there are no truncations.
"""
# Properties: seconds=15 timeout=300
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, compile_program, require, run_test, wait_until, write_file

FILE_COUNT, MIN_SIZE = 24, 8192
RUN_SECONDS, STOP_SECONDS, MAX_DELAY_SECONDS, EXIT_TIMEOUT = 6, 3.2, 1.8, 60
MAX_PAUSE_US_BY_CALL = dict(append=3000, load=3000) | ({} if IS_CONTROL else dict(truncate=20_000))


def list_violations():
    program = compile_program("time_file_calls.c")
    mount = LocalCluster(3).add_mount()
    paths, processes = [f"{mount.path}/{index}" for index in range(FILE_COUNT)], []
    for path in paths:
        write_file(path, b"x" * MIN_SIZE)
    for path in paths:
        for call, max_pause_us in MAX_PAUSE_US_BY_CALL.items():
            command = [program, call, path, str(RUN_SECONDS), str(max_pause_us), str(MIN_SIZE)]
            processes.append((call, subprocess.Popen(command, stdout=subprocess.PIPE)))
    time.sleep(1)
    stop_time = time.monotonic()
    os.kill(mount.process_id, signal.SIGSTOP)
    time.sleep(STOP_SECONDS)
    os.kill(mount.process_id, signal.SIGCONT)
    stopped_seconds = time.monotonic() - stop_time
    if not wait_until(lambda: all(process.poll() is not None for _, process in processes), EXIT_TIMEOUT):
        return f"a call stalled after SIGCONT for over timeout={EXIT_TIMEOUT} s"
    violations = []
    for call, process in processes:
        require(process.returncode == 0, f"the {call} process exited with returncode={process.returncode}")
        max_seconds, last_errno, sigbus_count = map(float, process.stdout.read().split())
        if sigbus_count or max_seconds > stopped_seconds + MAX_DELAY_SECONDS:
            violations.append(f"{call}: {max_seconds=} {last_errno=:.0f} {sigbus_count=:.0f}")
    return violations and f"a call stalled after SIGCONT, with {stopped_seconds=:.1f}: {violations}"


run_test(list_violations)
