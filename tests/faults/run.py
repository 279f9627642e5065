#!/usr/bin/env -S python3 -B
"""Runs one fault test in namespaces of its own, and compares its verdict with expected_failures/NAME."""
import argparse
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile

import tomllib

SUITE_DIRECTORY = pathlib.Path(__file__).resolve().parent
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child=SIGTERM", "--mount-proc"]
DEVICE_PATHS = dict(loop="/dev/loop-control", tun="/dev/net/tun")
SKIP_EXIT_CODE = 77
DEFAULT_TIMEOUT_SECONDS = 600
MAX_ATTEMPT_COUNT = 8


def read_properties(script):
    """Returns the KEY=VALUE pairs of the script's line "# Properties:"."""
    line = re.search(r"^# Properties: (.*)", script.read_text(), re.MULTILINE)
    return dict(item.split("=") for item in line[1].split()) if line else {}


def parse_version(text):
    return [int(number) for number in re.findall(r"\d+", text)[:2]]


def find_missing_requirement(properties):
    if os.geteuid() != 0:
        return "root"
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        return "permission to create namespaces"
    if not os.path.exists("/dev/fuse"):
        return "/dev/fuse"
    if (device := DEVICE_PATHS.get(properties.get("needs"))) and not os.path.exists(device):
        return device
    if len(os.sched_getaffinity(0)) < int(properties.get("cores", 1)):
        return f"{properties['cores']} cores"
    if parse_version(os.uname().release) < parse_version(properties.get("linux", "")):
        return f"Linux {properties['linux']}"
    return None


def run_attempt(script, arguments, timeout):
    """Returns (outcome, description). The outcome is holds, violated, missed or error."""
    environment = dict(os.environ, PYTHONPATH=str(SUITE_DIRECTORY), PYTHONDONTWRITEBYTECODE="1", LC_ALL="C.UTF-8")
    environment["SHOAL_TEST_CLUSTER"] = "1"
    for name in environment.keys() & {"SHOAL_BUILD", "SHOAL_LOG_DIRECTORY"}:
        environment[name] = os.path.abspath(environment[name])
    with tempfile.TemporaryFile() as verdict:
        sandbox = [sys.executable, SUITE_DIRECTORY / "sandbox.py", str(verdict.fileno()), str(timeout)]
        command = ["setpriv", "--pdeathsig", "SIGKILL", *UNSHARE, *sandbox, script, *arguments]
        subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, pass_fds=[verdict.fileno()])
        verdict.seek(0)
        return json.loads(verdict.read() or '["error", "the sandbox failed"]')


def judge_verdict(outcome, description, marker):
    """Returns (is_accepted, message). `marker` is the content of the test's file in expected_failures, or None."""
    if outcome == "holds":
        if marker is None or marker.get("may_pass"):
            return True, "PASS"
        return False, "UNEXPECTED PASS: if the bug is fixed, delete the test's file in tests/faults/expected_failures"
    if outcome != "violated":
        return False, f"ERROR: {description}"
    if marker is None:
        return False, f"FAIL: {description}"
    if re.search(marker["pattern"], description):
        return True, f"EXPECTED FAILURE: {description}"
    return False, f"FAIL: {description}; this differs from the expected failure, pattern={marker['pattern']}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="docs/testing.md describes the suite.")
    parser.add_argument("test", help="AREA/NAME, or AREA/NAME.VARIANT")
    parser.add_argument("--control", action="store_true", help="leave out the trigger, and expect a pass")
    options = parser.parse_args()
    name, _, variant = options.test.partition(".")
    if not (script := SUITE_DIRECTORY / f"{name}.py").is_file():
        parser.error(f"{script} does not exist")
    properties = read_properties(script)
    if variant not in ("", *properties.get("variant", "").split(",")):
        parser.error(f"{name} has no variant {variant}")
    if variant:
        properties |= {key.removeprefix("variant_"): value for key, value in properties.items()}

    if requirement := find_missing_requirement(properties):
        is_ci = os.environ.get("CI") == "true"
        print(f"{'ERROR' if is_ci else 'SKIPPED'}: {options.test} needs {requirement}")
        return 1 if is_ci else SKIP_EXIT_CODE

    marker_path = SUITE_DIRECTORY / "expected_failures" / os.path.basename(options.test)
    marker = tomllib.loads(marker_path.read_text()) if marker_path.exists() and not options.control else None
    if marker and "before_linux" in marker:
        marker = marker if parse_version(os.uname().release) < parse_version(marker["before_linux"]) else None
    arguments = [f"--{variant}"] * bool(variant) + ["--control"] * options.control
    for _ in range(MAX_ATTEMPT_COUNT):
        outcome, description = run_attempt(script, arguments, properties.get("timeout", DEFAULT_TIMEOUT_SECONDS))
        if outcome != "missed":
            break
        print(f"The fault missed its timing: {description}", flush=True)
    is_accepted, message = judge_verdict(outcome, description, marker)
    print(message)
    return 0 if is_accepted else 1


if __name__ == "__main__":
    sys.exit(main())
