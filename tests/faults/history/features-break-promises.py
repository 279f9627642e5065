"""Checks the rules of tests/promises/features under a light load and a few faults (docs/promise-checker.md).

With --recovery, the faults are a confirmation and two revivals. With --control, the only fault is a lowered quota.
"""
# Properties: seconds=160 cores=3 variant=recovery
import sys

from harness import IS_CONTROL, run_test
from harness.processes import SUITE_DIRECTORY

FAULT_NAMES = dict(
    faults=["lower_quota", "kill_leaders", "kill_all_servers", "stop_majority", "kill_mount", "isolate_writers"],
    recovery=["confirm_disks", "revive_set", "revive_lagging_survivor"],
)


def check_rules():
    sys.path.append(str(SUITE_DIRECTORY.parent / "promises/features"))
    from plans import run_plan

    plan = "recovery" if "--recovery" in sys.argv else "faults"
    return run_plan(plan, *(["lower_quota"] if IS_CONTROL else FAULT_NAMES[plan]), is_light=True)


run_test(check_rules)
