#!/usr/bin/env python3
"""Prints one JSON line at each multiple of an interval: the load of this machine or of each of its servers, or the
cluster's request counters."""

import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
TCP_COUNTER_NAMES = ["ActiveOpens", "PassiveOpens", "InSegs", "OutSegs", "RetransSegs", "ListenDrops", "TCPSynRetrans"]
TCP_LISTEN_STATE = "0A"
# The groups are the statistic, the operation and the value. The bucket counts the requests of up to about 1 s.
REQUEST_METRIC_PATTERN = re.compile(
    r'^shoal_server_request_duration_seconds_(count|sum|bucket){operation="(\w+)"(?:,le="1.048576")?} (\S+)$', re.M)


def get_process_kind(process: Path) -> str:
    """Returns the subcommand of a shoal process, or the program's name."""
    arguments = (process / "cmdline").read_text(errors="replace").split("\0")
    return arguments[1] if arguments[0].endswith("shoal") else os.path.basename(arguments[0]) or "kernel"


def read_tcp_counters() -> dict[str, int]:
    rows = [line.split() for name in ("snmp", "netstat") for line in Path("/proc/net", name).read_text().splitlines()]
    values = {name: value for pair in zip(rows[::2], rows[1::2]) for name, value in zip(*pair)}
    return {name: int(values[name]) for name in TCP_COUNTER_NAMES}


class MachineSampler:
    """Reports the CPU seconds since the previous sample, and cumulative TCP counters."""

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
                "socket_count": int(Path("/proc/net/sockstat").read_text().split()[2]),
                "tcp": read_tcp_counters()}


def read_accept_queue_lengths() -> dict[int, int]:
    """Returns the lengths by port. /proc/net/tcp begins with the listening sockets, and the rest is slow to read."""
    with open("/proc/net/tcp") as file:
        rows = (line.split() for line in itertools.islice(file, 1, None))
        return {int(row[1][-4:], 16): int(row[4][-8:], 16)
                for row in itertools.takewhile(lambda row: row[3] == TCP_LISTEN_STATE, rows)}


def read_server(directory: Path, accept_queue_lengths: dict[int, int]) -> dict[str, Any]:
    """Times and requests are cumulative. The values that a stopped or slow server does not provide are left out."""
    sample: dict[str, Any] = {}
    with contextlib.suppress(OSError, KeyError):
        process = Path("/proc", (directory / "pid").read_text().strip())
        host, metrics_port = (directory / "metrics-address").read_text().strip().split("/")
        fields = (process / "stat").read_text().rpartition(")")[2].split()
        run_ns, wait_ns, _ = map(int, (process / "schedstat").read_text().split())
        sample.update(cpu_seconds=(int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
                      loop_cpu_ms=run_ns // 10**6, loop_runnable_ms=wait_ns // 10**6,
                      descriptor_count=(process / "fd").stat().st_size,  # Requires Linux 6.2.
                      accept_queue_length=accept_queue_lengths[int(metrics_port) - 1])
        with urllib.request.urlopen(f"http://{host}:{metrics_port}/metrics", timeout=0.7) as response:
            metrics = response.read().decode()
        sample.update(is_leader="\nshoal_replica_is_leader 1" in metrics, requests=collections.defaultdict(dict))
        for statistic, operation, value in REQUEST_METRIC_PATTERN.findall(metrics):
            sample["requests"][operation][statistic] = round(float(value), 2)
    return sample


def read_servers(data_directory: Path) -> dict[str, Any]:
    directories = [path.parent for path in data_directory.glob("*/metrics-address")]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        samples = executor.map(read_server, directories, itertools.repeat(read_accept_queue_lengths()))
        return {"servers": {directory.name: sample for directory, sample in zip(directories, samples)}}


def read_counters(admin_path: str) -> Any:
    command = [os.environ["SHOAL"], "counters", "--json", "--config", admin_path]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout or "{}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval", type=float, default=5, help="in seconds")
    parser.add_argument("--counters", metavar="ADMIN_TOML", help="sample the counters, with the executable $SHOAL")
    parser.add_argument("--servers", type=Path, metavar="DATA_DIRECTORY", help="sample the servers of server-host.sh")
    options = parser.parse_args()
    machine = MachineSampler()
    while True:
        time.sleep(options.interval - time.time() % options.interval)
        sample_time = round(time.time(), 2)
        if options.counters:
            sample = read_counters(options.counters)
        else:
            sample = read_servers(options.servers) if options.servers else machine.take_sample()
        print(json.dumps({"time": sample_time, **sample}), flush=True)


if __name__ == "__main__":
    main()
