"""The log, the preconditions and the verdict of a test."""
import errno
import json
import os
import sys
import time

# run.py creates this directory on a tmpfs that only the test's mount namespace has.
TEST_DIRECTORY = "/dev/shm/test"
VERDICT_PATH = "/dev/shm/verdict.json"
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20

_start_time = time.monotonic()
_messages = []


class SetupError(Exception):
    """A precondition of the test does not hold."""


def log(*items):
    _messages.append(" ".join(map(str, items)))
    print(f"[{time.monotonic() - _start_time:6.1f}] {_messages[-1]}", flush=True)


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first true result of `predicate`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() <= deadline:
        time.sleep(interval)
    return result


def require(condition, message):
    if not condition:
        raise SetupError(message)
    return condition


def require_within(predicate, timeout, description):
    return require(wait_until(predicate, timeout), f"{description}: not true after timeout={timeout} s")


def require_timing(condition, message):
    """Ends this attempt if the fault missed the state that it aims at. run.py then starts the test again."""
    if not condition:
        _exit_with_verdict("missed", message)


def get_call_result(function, *arguments):
    """Returns "success", or the name of the errno with which the call failed."""
    try:
        function(*arguments)
        return "success"
    except OSError as error:
        return errno.errorcode[error.errno]


def run_test(check, *arguments):
    """Calls check(*arguments), reports its verdict and exits.

    A false result means that the promise holds. A string or a list of strings describes the violation.
    For any other true result, the messages that this process has logged describe it.
    """
    result = check(*arguments)
    if not result:
        _exit_with_verdict("holds", "")
    lines = [result] if isinstance(result, str) else result if isinstance(result, list) else _messages
    _exit_with_verdict("violated", "; ".join(lines).replace("\n", "; "))


def _exit_with_verdict(outcome, description):
    # An exit code could arrive minutes late, because the exit closes files on mounts that may be stalled.
    with open(VERDICT_PATH + ".new", "w") as file:
        json.dump([outcome, description], file)
    os.rename(VERDICT_PATH + ".new", VERDICT_PATH)
    os._exit(0)
