"""A leader's work as a proxy: sessions, their invalidation logs, and coverage."""

import collections
import dataclasses
import functools
from typing import TYPE_CHECKING, Callable

from model_owner import ReadReply
from model_runtime import (ALL_SLOTS, COVERAGE_PERIOD, COVERAGE_TERM, EXCLUSIVE_KEY, MAX_LOG_LENGTH, SESSION_TERM,
                           SET_COUNT, Cache, Callback, Entry, Holder, Recall, SessionUpdate, get_slot)

if TYPE_CHECKING:
    from model_world import Leader


@dataclasses.dataclass
class Session:
    epoch: int
    renewal_time: float
    start_position: int = 1  # Position 1 stands for the end of the leases of former epochs.
    acknowledged_position: int = 0
    log: list[Entry] = dataclasses.field(default_factory=list)

    def get_end_position(self) -> int:
        return self.start_position + len(self.log)

    def truncate_log(self, position: int) -> None:
        del self.log[:max(position - self.start_position, 0)]
        self.start_position = max(self.start_position, position)

    def append_entry(self, entry: Entry) -> None:
        self.log.append(entry)
        if len(self.log) > MAX_LOG_LENGTH:
            self.truncate_log(self.get_end_position())


@dataclasses.dataclass(frozen=True)
class Wait:
    mount_id: int
    session: Session
    position: int
    deadline: float


class Proxy:
    def __init__(self, leader: "Leader") -> None:
        self.leader, self.world = leader, leader.world
        self.logged_mount_ids = leader.replica_set.logged_mount_ids
        self.term = self.world.margin * SESSION_TERM
        self.cache = Cache()
        self.inherited_mount_ids = set(self.logged_mount_ids if self.world.has_rule("wait_for_inherited_sessions")
                                       else ())
        self.sessions = {mount_id: Session(next(self.world.ids), leader.takeover_time)
                         for mount_id in sorted(self.inherited_mount_ids)}
        self.last_renewal_times: dict[int, float] = {}  # Also of the forgotten sessions.
        self.holders: dict[int, set[int]] = collections.defaultdict(set)  # By key.
        self.waits: dict[int, list[Wait]] = collections.defaultdict(list)  # By key.
        self.recall_waits: dict[int, list[Wait]] = {}  # By recall id.
        self.coverage_expiry_times = dict.fromkeys(ALL_SLOTS, -1.0)
        self.waiting_recalls: list[tuple[list[Wait], Callback]] = []
        self.removal_counts: collections.Counter[int] = collections.Counter()  # Pending, from logged_mount_ids.

    def start_timers(self) -> None:
        self.leader.start_timer(0, self.renew_coverage)
        self.leader.start_timer(1, self.forget_sessions)

    # Coverage.

    def change_coverage(self, uncovered_slots: frozenset[int]) -> None:
        entry = Entry(slots=uncovered_slots ^ self.cache.uncovered_slots)
        if entry.slots:
            self.cache.uncovered_slots = uncovered_slots
            self.cache.invalidate_keys(entry)
            for session in self.sessions.values():
                session.append_entry(entry)

    def list_expiring_slots(self) -> frozenset[int]:
        min_time = self.leader.get_time() + self.term
        return frozenset(slot for slot, time in self.coverage_expiry_times.items() if time <= min_time)

    def expire_slots(self) -> None:
        self.change_coverage(self.cache.uncovered_slots | self.list_expiring_slots())

    def extend_coverage(self, send_time: float, slots: frozenset[int], recalls: list[Recall]) -> None:
        for recall in recalls:
            self.get_waits(recall)
        if self.world.has_rule("suspend_before_extension"):
            self.expire_slots()
        for slot in slots:
            self.coverage_expiry_times[slot] = max(self.coverage_expiry_times[slot], send_time + COVERAGE_TERM)
        self.change_coverage(self.cache.uncovered_slots & self.list_expiring_slots())

    def renew_coverage(self) -> None:
        extend = functools.partial(self.extend_coverage, self.leader.get_time())
        for set_id in range(SET_COUNT):
            self.world.call_set(self.leader, set_id, lambda owner, reply: owner.owner.serve_coverage(
                self.leader.set_id, lambda slots, recalls: reply(lambda: extend(slots, recalls))))
        self.leader.start_timer(COVERAGE_PERIOD, self.renew_coverage)

    # Sessions.

    def make_update(self, session: Session) -> SessionUpdate:
        entries = tuple(session.log) if self.world.has_rule("carry_log_in_renewal") else ()
        return SessionUpdate(session.epoch, session.start_position, entries, self.cache.uncovered_slots)

    def serve_renewal(self, mount_id: int, epoch: int, position: int,
                      send_reply: Callable[[SessionUpdate], None]) -> None:
        world, leader = self.world, self.leader
        if mount_id not in self.logged_mount_ids or self.removal_counts[mount_id]:
            add_record = functools.partial(self.logged_mount_ids.add, mount_id)
            if world.faults.fails_after_new_session and world.random.random() < 0.3:
                leader.start_timer(world.random.uniform(0, 0.5), leader.replica_set.fail_over)
            if world.has_rule("log_session_before_renewal"):
                return leader.propose_command(
                    add_record, lambda: self.serve_renewal(mount_id, epoch, position, send_reply))
            leader.propose_command(add_record)
        if world.has_rule("suspend_before_renewal"):
            self.expire_slots()
        session = self.sessions.setdefault(mount_id, Session(next(world.ids), 0))
        session.renewal_time = self.last_renewal_times[mount_id] = leader.get_time()
        if epoch == session.epoch:
            session.acknowledged_position = max(session.acknowledged_position, position)
            session.truncate_log(position)
        if epoch == session.epoch or not world.has_rule("require_acknowledged_epoch"):
            self.inherited_mount_ids.discard(mount_id)
        send_reply(self.make_update(session))
        self.finish_recalls()

    def forget_sessions(self) -> None:
        min_age = self.term if self.world.has_rule("forget_only_expired_session") else 0.3
        for mount_id, session in list(self.sessions.items()):
            if self.world.faults.forgets_sessions and self.leader.get_time() - session.renewal_time > min_age:
                del self.sessions[mount_id]
                self.removal_counts[mount_id] += 1
                self.leader.propose_command(functools.partial(self.logged_mount_ids.discard, mount_id),
                                            functools.partial(self.removal_counts.subtract, [mount_id]))
        self.leader.start_timer(0.5, self.forget_sessions)

    def serve_read(self, key: int, mount_id: int, epoch: int, send_reply: ReadReply) -> None:
        world, cache = self.world, self.cache

        def grant_lease() -> None:
            is_granted = mount_id in self.sessions and self.sessions[mount_id].epoch == epoch
            if is_granted:
                self.holders[key].add(mount_id)
            send_reply(cache.versions[key], is_granted)

        def handle_fetch(version: int, is_granted: bool) -> None:
            self.expire_slots()
            is_overtaken = (cache.invalidation_counts[key] != invalidation_count
                            and world.has_rule("discard_overtaken_grant_in_proxy"))
            if not is_granted or is_overtaken or get_slot(key) in cache.uncovered_slots:
                return send_reply(version, False)
            cache.versions[key] = version
            grant_lease()

        self.expire_slots()
        if key in cache.versions:
            return grant_lease()
        invalidation_count: int = cache.invalidation_counts[key]
        world.call_owner(self.leader, key, lambda owner, reply: owner.owner.serve_read(
            key, Holder(self.leader.set_id), lambda *values: reply(lambda: handle_fetch(*values))))

    # Recalls.

    def is_waiting(self, wait: Wait) -> bool:
        return (self.leader.get_time() < wait.deadline and self.sessions.get(wait.mount_id) is wait.session
                and wait.session.acknowledged_position < wait.position)

    def get_waits(self, recall: Recall) -> list[Wait]:
        """Appends the recall unless it is a repetition, which would only make the model slow."""
        if recall.recall_id not in self.recall_waits:
            self.recall_waits[recall.recall_id] = self.append_recall(recall)
        return self.recall_waits[recall.recall_id]

    def append_recall(self, recall: Recall) -> list[Wait]:
        key = recall.entry.key
        assert key is not None
        self.cache.invalidate_keys(recall.entry)
        keeps_waits = self.world.has_rule("keep_unacknowledged_waits")
        waits = self.waits[key] = [wait for wait in self.waits[key] if keeps_waits and self.is_waiting(wait)]
        holder_ids = self.holders.pop(key, set())
        for mount_id in sorted((holder_ids | recall.mount_ids) & self.sessions.keys()):
            session = self.sessions[mount_id]
            session.append_entry(recall.entry)
            if mount_id in holder_ids or self.world.has_rule("wait_for_named_session"):
                # A later renewal carries the entry, so it does not extend the wait.
                waits.append(Wait(mount_id, session, session.get_end_position(), session.renewal_time + self.term))
        inherited_ids = self.inherited_mount_ids & self.sessions.keys() if recall.has_proxied_leases else set()
        return waits + [Wait(mount_id, self.sessions[mount_id], 1, self.leader.takeover_time + self.term)
                        for mount_id in sorted(inherited_ids)]

    def serve_recall(self, recall: Recall, send_reply: Callback) -> None:
        waits = [wait for wait in self.get_waits(recall) if self.is_waiting(wait)]
        self.waiting_recalls.append((waits, send_reply))
        for wait in waits:
            mount = self.world.mounts[wait.mount_id]
            self.world.send_message(self.leader, mount,
                                    functools.partial(mount.handle_push, self.make_update(wait.session)))
            self.leader.start_timer(wait.deadline - self.leader.get_time(), self.finish_recalls)
        self.finish_recalls()

    def finish_recalls(self) -> None:
        recalls, self.waiting_recalls = self.waiting_recalls, []
        for waits, send_reply in recalls:
            if any(map(self.is_waiting, waits)):
                self.waiting_recalls.append((waits, send_reply))
            else:
                send_reply()

    def report_silence(self, mount_id: int, timeout: float, send_reply: Callback) -> None:
        """Replies only if the session has been silent for `timeout`."""
        if self.leader.get_time() < self.last_renewal_times.get(mount_id, self.leader.takeover_time) + timeout:
            return
        if not self.world.has_rule("invalidate_before_reporting_silence"):
            return send_reply()
        self.serve_recall(Recall(next(self.world.ids), Entry(EXCLUSIVE_KEY), frozenset([mount_id])), send_reply)
