"""The model's parameters, rules and messages, and its simulated time and network."""

import collections
import dataclasses
import heapq
import itertools
import random
from typing import Callable

SESSION_TERM = 0.75
RENEWAL_PERIOD = 0.25
COVERAGE_TERM = 3.0  # Shorter than the product's, so that coverage often ends.
COVERAGE_PERIOD = 0.5
SILENCE_TIMEOUT = 3.0  # Of the holder of an exclusive lease.
CLOCK_MARGIN = 1.2
MAX_CLOCK_RATE_ERROR = 0.08
REPEAT_PERIOD = 0.2
MAX_NAMED_HOLDER_COUNT = 2
MAX_LOG_LENGTH = 8
SET_COUNT, PROXY_COUNT, MOUNT_COUNT, SLOT_COUNT = 4, 2, 3, 2
READ_KEYS, WATCHED_KEYS, EXCLUSIVE_KEY = (0, 1, 2), (3, 4), 5
ALL_KEYS = (*READ_KEYS, *WATCHED_KEYS, EXCLUSIVE_KEY)
ALL_SLOTS = frozenset(range(SLOT_COUNT))

# By name, the label of journal/specifications/caching.md, or of journal/watches-under-sessions.md.
RULES = {
    "log_holder_before_grant": "O1",
    "refuse_grant_during_change": "O2",
    "refuse_change_after_move": "O2",
    "move_marks_with_slot": "O3",
    "wait_from_latest_renewal": "O4",
    "wait_from_takeover": "O4",
    "wait_from_acquisition": "O4",
    "cover_only_owned_slots": "O4",
    "carry_recalls_in_coverage": "O4",
    "suspend_before_renewal": "P1",
    "suspend_before_extension": "P1",
    "carry_log_in_renewal": "P2",
    "keep_unacknowledged_waits": "P3",
    "wait_for_named_session": "P3",
    "log_session_before_renewal": "P4",
    "wait_for_inherited_sessions": "P4",
    "require_acknowledged_epoch": "P4",
    "forget_only_expired_session": "P4",
    "drop_cache_with_epoch": "M1",
    "count_term_from_send": "M2",
    "add_clock_margin": "M2",
    "discard_overtaken_grant_in_mount": "M3",
    "discard_overtaken_grant_in_proxy": "M3",
    "refuse_uncovered_grant": "M3",
    "confirm_leadership": "R1",
    "wait_for_notification": "W1",
    "notify_for_repeated_change": "W1",
    "notify_at_takeover": "W2",
    "discard_watch_overtaken_by_notification": "W3",
    "invalidate_before_reporting_silence": "X1",
    "refuse_revocation_after_binding": "X2",
    "wait_for_silence": "X3",
}

Callback = Callable[[], None]
Address = tuple[str, int]


class Violation(Exception):
    pass


def get_slot(key: int) -> int:
    return key % SLOT_COUNT


@dataclasses.dataclass(frozen=True)
class Holder:
    proxy_id: int | None  # None for all proxies.
    mount_id: int | None = None  # None for the proxy's cache.


@dataclasses.dataclass(frozen=True)
class Entry:
    """An entry of an invalidation log. It ends leases, or with `version` it notifies a watcher."""
    key: int | None = None
    version: int | None = None
    slots: frozenset[int] = frozenset()


@dataclasses.dataclass(frozen=True)
class Recall:
    recall_id: int
    entry: Entry
    mount_ids: frozenset[int]
    has_proxied_leases: bool = False


@dataclasses.dataclass(frozen=True)
class SessionUpdate:
    epoch: int
    start_position: int
    entries: tuple[Entry, ...]
    uncovered_slots: frozenset[int]


@dataclasses.dataclass
class Faults:
    """Rates are events a second, and fractions are of messages or changes."""
    loss_fraction: float = 0
    late_fraction: float = 0
    partition_rate: float = 0
    pause_rate: float = 0
    proxy_failover_rate: float = 0
    owner_failover_rate: float = 0
    outage_fraction: float = 0
    move_rate: float = 0
    change_rate: float = 1
    read_rate: float = 8
    max_commit_seconds: float = 0.005
    abandoned_fraction: float = 0
    forgets_sessions: bool = False
    fails_after_new_session: bool = False

    @classmethod
    def choose_random(cls, generator: random.Random) -> "Faults":
        def choose(*values: float) -> float:
            return generator.choice(values)
        return cls(choose(0, 0.02, 0.2), choose(0, 0.03, 0.2), choose(0, 0.3, 1.5), choose(0, 0.2),
                   choose(0, 0.1, 0.5), choose(0, 0.1, 0.5), choose(0, 0.2), choose(0, 0.2, 2), choose(0.5, 2, 4),
                   choose(4, 20), choose(0.005, 0.3, 1.5), choose(0, 0.5), generator.random() < 0.5,
                   generator.random() < 0.3)


class Runtime:
    def __init__(self, seed: int, removed_rule: str | None, faults: Faults | None) -> None:
        self.random = random.Random(seed)
        self.removed_rule = removed_rule
        self.faults = faults or Faults.choose_random(self.random)
        self.margin = CLOCK_MARGIN if self.has_rule("add_clock_margin") else 1
        self.time = 0.0
        self.events: list[tuple[float, int, Callback]] = []
        self.ids = itertools.count(1)
        self.partition_end_times: dict[tuple[Address, Address], float] = collections.defaultdict(float)
        self.counts: collections.Counter[str] = collections.Counter()

    def has_rule(self, name: str) -> bool:
        assert name in RULES, name
        return name != self.removed_rule

    def schedule(self, delay: float, callback: Callback) -> None:
        heapq.heappush(self.events, (self.time + delay, next(self.ids), callback))

    def repeat_randomly(self, get_rate: Callable[[], float], callback: Callback) -> None:
        """Ends once the rate is 0."""
        def run_once() -> None:
            if get_rate():
                callback()
                self.repeat_randomly(get_rate, callback)
        if get_rate():
            self.schedule(self.random.expovariate(get_rate()), run_once)

    def run_until(self, end_time: float) -> None:
        while self.time < end_time:
            self.time, _, callback = heapq.heappop(self.events)
            callback()

    def send_message(self, source: "Process", destination: "Process", handler: Callback) -> None:
        is_partitioned = self.time < self.partition_end_times[source.address, destination.address]
        if is_partitioned or self.random.random() < self.faults.loss_fraction:
            return
        delay = self.random.uniform(0.001, 0.004)
        if self.random.random() < self.faults.late_fraction:
            delay = self.random.choice([0.2, 1, 5]) * self.random.random()
        self.schedule(delay, lambda: destination.run_handler(handler))


class Process:
    def __init__(self, runtime: Runtime, address: Address) -> None:
        self.runtime, self.address = runtime, address
        self.clock_rate = 1 + MAX_CLOCK_RATE_ERROR * runtime.random.choice([-1, 0, 1])
        self.pause_end_time = 0.0
        self.stop_time = float("inf")

    def get_time(self) -> float:
        return self.runtime.time * self.clock_rate

    def is_running(self) -> bool:
        return self.runtime.time < self.stop_time

    def run_handler(self, handler: Callback) -> None:
        if self.runtime.time < self.pause_end_time:
            delay = self.pause_end_time - self.runtime.time + self.runtime.random.uniform(0.001, 0.01)
            self.runtime.schedule(delay, lambda: self.run_handler(handler))
        elif self.is_running():
            handler()

    def start_timer(self, delay: float, handler: Callback) -> None:
        self.runtime.schedule(max(delay, 0) / self.clock_rate + 1e-9, lambda: self.run_handler(handler))


class Cache:
    """The leases of a mount or a proxy. A lease has no term of its own."""

    def __init__(self) -> None:
        self.versions: dict[int, int] = {}  # By key.
        self.uncovered_slots = ALL_SLOTS
        # By key. A grant is discarded if its count has changed since the request.
        self.invalidation_counts: collections.Counter[int] = collections.Counter()

    def invalidate_keys(self, entry: Entry) -> int:
        """Returns the number of ended leases."""
        keys = [key for key in ALL_KEYS if key == entry.key or get_slot(key) in entry.slots]
        self.invalidation_counts.update(keys)
        return sum(self.versions.pop(key, None) is not None for key in keys)
