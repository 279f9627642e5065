#!/usr/bin/env python3
"""Merges the results of one machine's processes, and reports those of all machines. Times are Unix seconds.
The function of a subcommand returns whether the results contain a failure."""

import argparse
import collections
import gzip
import itertools
import json
import statistics
import sys
from collections.abc import Iterable, Sequence
from typing import Any

Json = dict[str, Any]
Counter = collections.Counter[Any]

TOTAL_KEYS = ["error_count", "wrong_answer_count", "verified_file_count", "unstarted_count", "operation_count"]
HISTOGRAM_KEYS = ["latency_histogram", "publish_latency_histogram"]


def read_lines(path: str) -> list[Json]:
    with gzip.open(path, "rt") if path.endswith(".gz") else open(path) as file:
        return [json.loads(line) for line in file]


def write_lines(path: str, values: list[Json]) -> None:
    with gzip.open(path, "wt") as file:
        file.writelines(json.dumps(value, separators=(",", ":")) + "\n" for value in values)


def merge_intervals(intervals: list[Json]) -> Json:
    merged = {"longest_stall_ms": max((interval["longest_stall_ms"] for interval in intervals), default=0)}
    for key in HISTOGRAM_KEYS:
        counts = Counter()
        for interval in intervals:
            for latency_ms, count in interval[key]:
                counts[latency_ms] += count
        merged[key] = sorted(counts.items())
    return merged


def merge_loads(options: argparse.Namespace) -> bool:
    """A process without a result counts as an error."""
    totals = Counter()
    intervals: dict[int, list[Json]] = collections.defaultdict(list)
    for path in options.paths:
        with open(path) as file:
            result = json.loads(file.read() or '{"error_count": 1}')
        totals.update({key: result.get(key, 0) for key in TOTAL_KEYS})
        for interval in result.get("series", []):
            intervals[round(result["start_unix_seconds"] + interval["end_seconds"])].append(interval)
    series = [{"time": time, **merge_intervals(intervals[time])} for time in sorted(intervals)]
    write_lines(options.output, [{"totals": totals, "series": series}])
    print(*(totals[key] for key in TOTAL_KEYS), format_interval(merge_intervals(series), max(len(series), 1)))
    return bool(totals["error_count"] or totals["wrong_answer_count"])


def merge_events(options: argparse.Namespace) -> bool:
    events = [event for path in options.paths for event in read_lines(path)]
    write_lines(options.output, [{key: round(value, 3) for key, value in event.items()} for event in events])
    error_count = sum(event["error_count"] for event in events)
    longest_seconds = max((event["end_time"] - event["start_time"] for event in events), default=0)
    print(f"count={len(events)} errors={error_count} longest_seconds={longest_seconds:.1f}")
    return bool(error_count)


def get_quantile(histogram: Sequence[tuple[float, int]], fraction: float) -> float:
    cumulative_counts = list(itertools.accumulate(count for _, count in histogram))
    return next((value for (value, _), count in zip(histogram, cumulative_counts)
                 if count >= fraction * cumulative_counts[-1]), 0)


def format_interval(interval: Json, seconds: int) -> str:
    text = ""
    for name, key in zip(["operations", "publishes"], HISTOGRAM_KEYS):
        quantiles = "/".join(f"{get_quantile(interval[key], fraction):.0f}" for fraction in (0.5, 0.99, 0.999))
        text += f"{name}={sum(count for _, count in interval[key]) / seconds:.0f}/s ms={quantiles} "
    return text + f"stall_ms={interval['longest_stall_ms']:.0f}"


def list_windows(options: argparse.Namespace, times: list[float]) -> Iterable[tuple[int, int]]:
    """Returns pairs (start, end]. Without --boundaries, they cover `times` in steps."""
    boundaries = options.boundaries or range(int(min(times)) // options.step * options.step,
                                             int(max(times)) + options.step, options.step)
    return itertools.pairwise(boundaries)


def report_loads(options: argparse.Namespace) -> bool:
    """Latencies are p50/p99/p99.9."""
    results = [read_lines(path)[0] for path in options.paths]
    totals = {key: sum(result["totals"][key] for result in results) for key in TOTAL_KEYS}
    print(f"machine_count={len(results)}", *(f"{key}={value}" for key, value in totals.items()))
    times = [interval["time"] for result in results for interval in result["series"]]
    for start, end in list_windows(options, times) if times else []:
        machines = [merge_intervals([interval for interval in result["series"] if start < interval["time"] <= end])
                    for result in results]
        p99_ms = statistics.median(get_quantile(machine["publish_latency_histogram"], 0.99) for machine in machines)
        stall_ms = statistics.median(machine["longest_stall_ms"] for machine in machines)
        print(start, end, format_interval(merge_intervals(machines), end - start),
              f"median_machine: publish_p99_ms={p99_ms:.0f} stall_ms={stall_ms:.0f}")
    return bool(totals["error_count"] or totals["wrong_answer_count"])


def report_events(options: argparse.Namespace) -> bool:
    events = [event for path in options.paths for event in read_lines(path)]
    first_start = min(event["start_time"] for event in events)
    error_count = sum(event["error_count"] for event in events)
    print(f"count={len(events)} error_count={error_count} first_start={first_start:.1f}",
          f"last_start=+{max(event['start_time'] for event in events) - first_start:.1f}",
          f"last_end=+{max(event['end_time'] for event in events) - first_start:.1f}")
    for key in sorted({key for event in events for key in event} - {"start_time", "error_count"}):
        histogram = sorted((event[key] - event["start_time"], 1) for event in events if key in event)
        print(key, *(f"p{100 * fraction:g}={get_quantile(histogram, fraction):.3f}" for fraction in (0.5, 0.99, 1)))
    return bool(error_count)


def report_machines(options: argparse.Namespace) -> bool:
    """Prints the cores that each kind of process used on all machines, and the busiest machine's values."""
    machines = [read_lines(path) for path in options.paths]
    for start, end in list_windows(options, [sample["time"] for samples in machines for sample in samples]):
        windows = [[sample for sample in samples if start < int(sample["time"]) <= end] for samples in machines]
        seconds = [sum((Counter(sample["cpu_seconds"]) for sample in window), Counter())
                   for window in windows]
        if not any(seconds):
            continue
        total = sum(seconds, Counter())
        print(start, end, *(f"{kind}={value / (end - start):.1f}" for kind, value in total.most_common(8)),
              f"max_busy={max(machine['busy'] for machine in seconds) / (end - start):.1f}",
              *(f"max_{key}={max(sample[key] for window in windows for sample in window)}"
                for key in ("used_mib", "socket_count")))
    return False


def count_requests(previous_sample: Json, sample: Json) -> Counter:
    """Returns the requests between two samples, by set and operation. A counter that has fallen was restarted."""
    previous_counts = {server["name"]: server.get("request_counts") for server in previous_sample.get("servers", [])}
    counts = Counter()
    for server in sample.get("servers", []):
        if server.get("set_id") and previous_counts.get(server["name"]) is not None:
            for operation, count in server["request_counts"].items():
                previous_count = previous_counts[server["name"]].get(operation, 0)
                counts[server["set_id"], operation] += count - previous_count if count >= previous_count else count
    return counts


def report_counters(options: argparse.Namespace) -> bool:
    samples = read_lines(options.paths[0])
    for start, end in list_windows(options, [sample["time"] for sample in samples]):
        by_set, by_operation = Counter(), Counter()
        for previous_sample, sample in itertools.pairwise(samples):
            if start < int(sample["time"]) <= end:
                for (set_id, operation), count in count_requests(previous_sample, sample).items():
                    by_set[set_id] += count
                    by_operation[operation] += count
        if by_set.total() > 0:
            (set_id, max_count), seconds = by_set.most_common(1)[0], end - start
            print(start, end, f"requests={by_set.total() / seconds:.0f}/s",
                  f"median={statistics.median(by_set.values()) / seconds:.0f}",
                  f"busiest={max_count / seconds:.0f} (set {set_id})",
                  *(f"{name}={count / seconds:.0f}" for name, count in by_operation.most_common(options.top)))
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for function in (merge_loads, merge_events, report_loads, report_events, report_machines, report_counters):
        command = commands.add_parser(function.__name__.replace("_", "-"), description=function.__doc__)
        command.set_defaults(function=function)
        if function.__name__.startswith("merge"):
            command.add_argument("output")
        else:
            command.add_argument("--step", type=int, default=5, help="seconds of each window")
            command.add_argument("--boundaries", type=lambda text: list(map(int, text.split(","))), metavar="TIME,...")
            command.add_argument("--top", type=int, default=8, help="operations to list")
        command.add_argument("paths", nargs="+")
    options = parser.parse_args()
    return 1 if options.function(options) else 0


if __name__ == "__main__":
    sys.exit(main())
