"""A leader's work as the owner of keys."""

import collections
import dataclasses
from typing import TYPE_CHECKING, Callable

from model_runtime import (ALL_SLOTS, COVERAGE_TERM, EXCLUSIVE_KEY, MAX_NAMED_HOLDER_COUNT, PROXY_COUNT, READ_KEYS,
                           REPEAT_PERIOD, SILENCE_TIMEOUT, WATCHED_KEYS, Callback, Entry, Holder, Recall, get_slot)

if TYPE_CHECKING:
    from model_world import Leader

ReadReply = Callable[[int, bool], None]  # Gets the version, and whether it is leased.


@dataclasses.dataclass
class Change:
    key: int
    handle_return: Callable[[int], None]  # Gets the change's version.
    version: int | None = None  # Of its retry record, once it has committed.


@dataclasses.dataclass(frozen=True)
class Binding:
    """The logged holder of the exclusive lease, whose id is the key's version."""
    mount_id: int
    proxy_id: int
    binding_id: int


class Owner:
    def __init__(self, leader: "Leader") -> None:
        self.leader, self.world, self.marks = leader, leader.world, leader.replica_set.marks
        self.pending_change_counts: collections.Counter[int] = collections.Counter()
        self.renewal_times: dict[int, float] = {}  # By proxy id.
        self.acquisition_time = leader.takeover_time
        self.pending_recalls: dict[int, dict[int, Recall]] = collections.defaultdict(dict)  # By proxy and recall id.
        self.covered_slots: frozenset[int] = frozenset()
        self.revoking_bindings: set[Binding] = set()
        leader.start_timer(0, self.notify_inherited_changes)

    def is_serving(self, key: int) -> bool:
        return self.leader.is_current() and get_slot(key) in self.leader.get_owned_slots()

    def record_acquisition(self) -> None:
        if self.world.has_rule("wait_from_acquisition"):
            self.acquisition_time = self.leader.get_time()
        self.notify_inherited_changes()

    def serve_coverage(self, proxy_id: int, send_reply: Callable[[frozenset[int], list[Recall]], None]) -> None:
        self.renewal_times[proxy_id] = self.leader.get_time()
        if self.world.has_rule("cover_only_owned_slots"):
            self.covered_slots = frozenset()
        self.covered_slots |= self.leader.get_owned_slots()
        recalls = list(self.pending_recalls[proxy_id].values())
        send_reply(self.covered_slots & ALL_SLOTS, recalls if self.world.has_rule("carry_recalls_in_coverage") else [])

    def get_coverage_deadline(self, proxy_id: int) -> float:
        start_times = [-2 * COVERAGE_TERM]
        if self.world.has_rule("wait_from_takeover") or self.acquisition_time != self.leader.takeover_time:
            start_times.append(self.acquisition_time)
        if self.world.has_rule("wait_from_latest_renewal") and proxy_id in self.renewal_times:
            start_times.append(self.renewal_times[proxy_id])
        return max(start_times) + self.world.margin * COVERAGE_TERM

    def serve_read(self, key: int, holder: Holder | None, send_reply: ReadReply) -> None:
        if not self.is_serving(key):
            return
        mark = self.marks[key]
        if holder and holder not in mark and len(mark) >= MAX_NAMED_HOLDER_COUNT and key in READ_KEYS:
            holder = Holder(None) if holder.mount_id is None else None
        if self.pending_change_counts[key] and self.world.has_rule("refuse_grant_during_change"):
            holder = None
        if holder is None or holder in mark:
            return send_reply(self.world.committed_versions[key], holder is not None)
        added_holder = holder

        def add_holder() -> None:
            if get_slot(key) in self.leader.get_owned_slots():
                self.marks[key].add(added_holder)
        if self.world.has_rule("log_holder_before_grant"):
            return self.leader.propose_command(add_holder, lambda: self.serve_read(key, added_holder, send_reply))
        self.leader.propose_command(add_holder)
        send_reply(self.world.committed_versions[key], True)

    def send_entry(self, entry: Entry, finish: Callback) -> None:
        """Calls `finish` once no holder of the entry's key can use a lease without it."""
        assert entry.key is not None
        holders = self.marks[entry.key]
        is_shared = Holder(None) in holders
        proxy_ids = {proxy_id for proxy_id in range(PROXY_COUNT)
                     if is_shared or any(holder.proxy_id == proxy_id for holder in holders)}
        if not proxy_ids:
            return finish()

        def finish_proxy(proxy_id: int) -> None:
            proxy_ids.remove(proxy_id)
            if not proxy_ids:
                finish()
        for proxy_id in sorted(proxy_ids):
            mount_ids = frozenset(holder.mount_id for holder in holders
                                  if holder.proxy_id == proxy_id and holder.mount_id is not None)
            recall = Recall(next(self.world.ids), entry, mount_ids, is_shared or Holder(proxy_id) in holders)
            self.recall_from_proxy(proxy_id, recall, finish_proxy)

    def recall_from_proxy(self, proxy_id: int, recall: Recall, finish_proxy: Callable[[int], None]) -> None:
        recalls, recall_id = self.pending_recalls[proxy_id], recall.recall_id
        recalls[recall_id] = recall
        deadline = self.get_coverage_deadline(proxy_id)
        self.world.counts["recalls"] += 1

        def finish_recall() -> None:
            if recalls.pop(recall_id, None):
                finish_proxy(proxy_id)

        def repeat_recall() -> None:
            if self.leader.get_time() >= deadline:
                finish_recall()
            if recall_id in recalls:
                self.world.call_set(self.leader, proxy_id, lambda proxy, reply: proxy.proxy.serve_recall(
                    recall, lambda: reply(finish_recall)))
                self.leader.start_timer(REPEAT_PERIOD, repeat_recall)
        repeat_recall()

    # A change of a read-leased key follows its recall.

    def serve_change(self, change: Change) -> None:
        if change.key in WATCHED_KEYS:
            return self.serve_watched_change(change)
        world, key = self.world, change.key
        slot_epoch = world.slot_epochs[get_slot(key)]
        self.pending_change_counts[key] += 1

        def apply_change() -> None:
            has_moved = world.slot_epochs[get_slot(key)] != slot_epoch and world.has_rule("refuse_change_after_move")
            if not has_moved and get_slot(key) in self.leader.get_owned_slots() and change.version is None:
                self.marks.pop(key, None)
                change.version = world.commit_version(key)

        def finish_change() -> None:
            self.pending_change_counts[key] -= 1
            if change.version is not None:
                change.handle_return(change.version)
        self.send_entry(Entry(key), lambda: self.leader.propose_command(apply_change, finish_change))

    # A change of a watched key precedes its notification, and keeps the mark.

    def serve_watched_change(self, change: Change) -> None:
        def apply_change() -> None:
            if get_slot(change.key) in self.leader.get_owned_slots() and change.version is None:
                change.version = self.world.commit_version(change.key)

        def return_change() -> None:
            assert change.version is not None
            change.handle_return(change.version)

        def notify_watchers() -> None:
            if change.version is None or not self.is_serving(change.key):
                return
            if not self.world.has_rule("wait_for_notification"):
                return_change()
            self.notify_watchers(change.key, return_change)
        if change.version is not None and not self.world.has_rule("notify_for_repeated_change"):
            return return_change()
        self.leader.propose_command(apply_change, notify_watchers)

    def notify_watchers(self, key: int, finish: Callback) -> None:
        version, notified_versions = self.world.committed_versions[key], self.world.notified_versions

        def log_notification() -> None:
            notified_versions[key] = max(notified_versions[key], version)

        def finish_notification() -> None:
            finish()
            self.leader.propose_command(log_notification)
        self.send_entry(Entry(key, version), finish_notification)

    def notify_inherited_changes(self) -> None:
        for key in WATCHED_KEYS if self.world.has_rule("notify_at_takeover") else ():
            if self.is_serving(key) and self.world.notified_versions[key] < self.world.committed_versions[key]:
                self.notify_watchers(key, lambda: None)

    # The exclusive lease is never renewed here. Its holder binds it to a proxy, which reports its silence.

    def serve_binding(self, mount_id: int, proxy_id: int, send_reply: ReadReply) -> None:
        world = self.world
        if not self.is_serving(EXCLUSIVE_KEY):
            return
        if world.binding and world.binding.mount_id != mount_id:
            return self.start_revocation(world.binding)
        binding = Binding(mount_id, proxy_id, next(world.ids))

        def apply_binding() -> None:
            is_free = world.binding is None or world.binding.mount_id == mount_id
            if get_slot(EXCLUSIVE_KEY) in self.leader.get_owned_slots() and is_free:
                # A late request of the holder must not redirect the recall of a lease that it has from a later one.
                if world.binding and world.binding.proxy_id != proxy_id:
                    world.former_proxy_ids.add(world.binding.proxy_id)
                world.binding = binding

        def send_grant() -> None:
            if world.binding is binding:
                send_reply(world.committed_versions[EXCLUSIVE_KEY], True)
        self.leader.propose_command(apply_binding, send_grant)

    def start_revocation(self, binding: Binding) -> None:
        world, leader = self.world, self.leader
        if binding in self.revoking_bindings:
            return
        self.revoking_bindings.add(binding)
        proxy_ids = {binding.proxy_id} | world.former_proxy_ids
        slot_epoch = world.slot_epochs[get_slot(EXCLUSIVE_KEY)]
        timeout = SILENCE_TIMEOUT if world.has_rule("wait_for_silence") else 0

        def apply_revocation() -> None:
            is_unchanged = world.binding is binding or not world.has_rule("refuse_revocation_after_binding")
            if is_unchanged and world.binding and world.slot_epochs[get_slot(EXCLUSIVE_KEY)] == slot_epoch:
                world.revoke_exclusive_lease()

        def finish_proxy(proxy_id: int) -> None:
            if proxy_id in proxy_ids:
                proxy_ids.remove(proxy_id)
                if not proxy_ids:
                    leader.propose_command(apply_revocation, lambda: self.revoking_bindings.discard(binding))

        def poll_proxy(proxy_id: int) -> None:
            if leader.get_time() >= self.get_coverage_deadline(proxy_id) + timeout:
                finish_proxy(proxy_id)
            if proxy_id in proxy_ids and world.binding is binding:
                world.call_set(leader, proxy_id, lambda proxy, reply: proxy.proxy.report_silence(
                    binding.mount_id, timeout, lambda: reply(lambda: finish_proxy(proxy_id))))
                leader.start_timer(5 * REPEAT_PERIOD, lambda: poll_proxy(proxy_id))
        for proxy_id in sorted(proxy_ids):
            poll_proxy(proxy_id)
