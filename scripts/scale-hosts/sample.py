#!/usr/bin/env python3
"""Prints one JSON line at each multiple of an interval: this machine's load, or the cluster's request counters."""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def get_process_kind(process: Path) -> str:
    """Returns the subcommand of a shoal process, or the program's name."""
    arguments = (process / "cmdline").read_text(errors="replace").split("\0")
    return arguments[1] if arguments[0].endswith("shoal") else os.path.basename(arguments[0]) or "kernel"


class MachineSampler:
    """Reports the CPU seconds since the previous sample."""

    def __init__(self) -> None:
        self.ticks: dict[tuple[str, int], int] = {}

    def read_ticks(self) -> dict[tuple[str, int], int]:
        """Returns cumulative CPU ticks by (kind, pid)."""
        user, nice, system, idle, wait, interrupt, soft, steal = map(
            int, Path("/proc/stat").read_text().split()[1:9])
        ticks = {("busy", 0): user + nice + system + interrupt + soft, ("idle", 0): idle + wait, ("steal", 0): steal}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                fields = (process / "stat").read_text().rpartition(")")[2].split()
                ticks[get_process_kind(process), int(process.name)] = int(fields[11]) + int(fields[12])
        return ticks

    def take_sample(self) -> dict[str, Any]:
        previous_ticks, self.ticks = self.ticks, self.read_ticks()
        seconds: dict[str, float] = collections.defaultdict(float)
        for key, tick_count in self.ticks.items() if previous_ticks else []:
            seconds[key[0]] += (tick_count - previous_ticks.get(key, 0)) / TICKS_PER_SECOND
        memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
        return {"cpu_seconds": {kind: round(value, 2) for kind, value in seconds.items() if value >= 0.02},
                "used_mib": (int(memory["MemTotal:"]) - int(memory["MemAvailable:"])) // 1024,
                "socket_count": int(Path("/proc/net/sockstat").read_text().split()[2])}


def read_counters(admin_path: str) -> Any:
    command = [os.environ["SHOAL"], "counters", "--json", "--config", admin_path]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout or "{}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval", type=float, default=5, help="in seconds")
    parser.add_argument("--counters", metavar="ADMIN_TOML", help="sample the counters, with the executable $SHOAL")
    options = parser.parse_args()
    machine = MachineSampler()
    while True:
        time.sleep(options.interval - time.time() % options.interval)
        sample_time = round(time.time(), 2)
        sample = read_counters(options.counters) if options.counters else machine.take_sample()
        print(json.dumps({"time": sample_time, **sample}), flush=True)


if __name__ == "__main__":
    main()
