#!/usr/bin/env -S python3 -B
"""Records and checks buffered writes, caches, snapshots, quotas and recoveries. See docs/promise-checker.md."""
import argparse
import os
import pathlib
import runpy
import sys

DIRECTORY = pathlib.Path(__file__).resolve().parent
TIMEOUT_SECONDS = 800


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", choices=["faults", "caches", "recovery"])
    parser.add_argument("output_directory", help="receives the records and the logs")
    parser.add_argument("faults", nargs="*", help="the faults to inject instead of all those of the plan")
    options = parser.parse_args()
    os.environ["SHOAL_LOG_DIRECTORY"] = options.output_directory
    run_attempt = runpy.run_path(str(DIRECTORY / "../../faults/run.py"))["run_attempt"]
    outcome, description = run_attempt(DIRECTORY / "plans.py", [options.plan, *options.faults], TIMEOUT_SECONDS)
    print("PASS" if outcome == "holds" else f"FAIL ({outcome}): {description}")
    return outcome != "holds"


if __name__ == "__main__":
    sys.exit(main())
