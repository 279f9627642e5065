#!/usr/bin/env python3
"""A randomized model of the session protocol of journal/specifications/caching.md, and of its planned extension to
watches and exclusive leases in journal/watches-under-sessions.md. model_world.py has the invariants.

Faults: lost, late and reordered messages, one-way partitions, paused mounts, clock rates, failovers with a deposed
leader that keeps running, sets without a leader, slot moves, forgotten sessions, changes of proxy, and dead writers.
Not modelled: short leases, transactions, logged silences, recoveries, grants in the reply to a renewal, and the time
that a kernel needs to invalidate.

  check_model.py check --seeds 20000   All rules. No seed may fail.
  check_model.py remove --seeds 3000   Each rule removed in turn. Some seed must fail for each.
  check_model.py costs --seeds 200     One kind of fault at a time: the longest change, and the lost cache entries.
"""

import argparse
import collections
import dataclasses
import multiprocessing.pool
import sys

from model_runtime import RULES, Faults, Violation
from model_world import World

BATCH_SIZE = 100


@dataclasses.dataclass
class Results:
    violations: list[str] = dataclasses.field(default_factory=list)
    counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    longest_change_seconds: float = 0


def run_seed(seed: int, removed_rule: str | None, faults: Faults | None) -> Results:
    world = World(seed, removed_rule, faults)
    try:
        world.run_events()
    except Violation as violation:
        return Results([f"seed={seed} {violation}"])
    return Results([], world.counts, world.longest_change_seconds)


def run_seeds(pool: multiprocessing.pool.Pool, seeds: range, removed_rule: str | None = None,
              faults: Faults | None = None) -> Results:
    total = Results()
    for results in pool.starmap(run_seed, [(seed, removed_rule, faults) for seed in seeds], 5):
        total.violations += results.violations
        total.counts += results.counts
        total.longest_change_seconds = max(total.longest_change_seconds, results.longest_change_seconds)
    return total


def check_all_rules(pool: multiprocessing.pool.Pool, seeds: range) -> bool:
    results = run_seeds(pool, seeds)
    print(f"seed_count={len(seeds)} violation_count={len(results.violations)}", *results.violations[:5],
          dict(results.counts), sep="\n")
    return not results.violations


def remove_each_rule(pool: multiprocessing.pool.Pool, seeds: range, rule_prefix: str) -> bool:
    is_complete = True
    for rule in (rule for rule in RULES if rule.startswith(rule_prefix)):
        violations: list[str] = []
        seed_count = 0
        while not violations and seed_count < len(seeds):
            violations = run_seeds(pool, seeds[seed_count:seed_count + BATCH_SIZE], rule).violations
            seed_count += BATCH_SIZE
        is_complete &= bool(violations)
        print(f"{RULES[rule]} {rule}: {len(violations)} of {seed_count} seeds failed", *violations[:1], flush=True)
    return is_complete


def print_costs(pool: multiprocessing.pool.Pool, seeds: range) -> bool:
    scenarios = {
        "owner failovers, no change": Faults(owner_failover_rate=0.2, change_rate=0),
        "moves, no change": Faults(move_rate=0.5, change_rate=0),
        "proxy failovers, no change": Faults(proxy_failover_rate=0.1, change_rate=0),
        "no fault": Faults(),
        "paused mounts": Faults(pause_rate=0.1),
        "owner failovers": Faults(owner_failover_rate=0.05),
        "proxy failovers": Faults(proxy_failover_rate=0.05),
        "moves": Faults(move_rate=0.5),
    }
    for name, faults in scenarios.items():
        results = run_seeds(pool, seeds, faults=faults)
        count_names = ("failovers", "moves", "recalls", "revocations", "dropped_without_change")
        print(f"{name}: longest_change_seconds={results.longest_change_seconds:.2f}",
              *(f"{key}={results.counts[key]}" for key in count_names))
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=("check", "remove", "costs"))
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--rule-prefix", default="", help="selects the rules that `remove` removes")
    options = parser.parse_args()
    seeds = range(options.seeds)
    with multiprocessing.Pool(options.jobs) as pool:
        if options.command == "remove":
            sys.exit(0 if remove_each_rule(pool, seeds, options.rule_prefix) else 1)
        sys.exit(0 if (check_all_rules if options.command == "check" else print_costs)(pool, seeds) else 1)


if __name__ == "__main__":
    main()
