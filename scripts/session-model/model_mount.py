"""A mount: its session, and its use of read leases, watches and the exclusive lease."""

from typing import TYPE_CHECKING

from model_runtime import (ALL_KEYS, ALL_SLOTS, EXCLUSIVE_KEY, PROXY_COUNT, READ_KEYS, RENEWAL_PERIOD, SESSION_TERM,
                           Cache, Entry, Holder, Process, SessionUpdate, Violation, get_slot)

if TYPE_CHECKING:
    from model_world import World

MAX_PROXY_SILENCE = 2


class Mount(Process):
    def __init__(self, world: "World", mount_id: int) -> None:
        super().__init__(world, ("mount", mount_id))
        self.world, self.mount_id, self.proxy_id = world, mount_id, mount_id % PROXY_COUNT
        self.cache = Cache()
        self.epoch = self.position = self.epoch_count = 0
        self.expiry_time = self.contact_time = 0.0
        self.last_exclusive_use_time = float("-inf")  # In the world's time.
        self.start_timer(world.random.uniform(0, RENEWAL_PERIOD), self.renew_periodically)
        world.repeat_randomly(lambda: world.faults.read_rate, lambda: self.run_handler(self.read_key))

    def is_valid(self) -> bool:
        return self.get_time() < self.expiry_time

    def drop_cache(self) -> None:
        self.world.counts["dropped_without_change"] += self.cache.invalidate_keys(Entry(slots=ALL_SLOTS))

    def renew_periodically(self) -> None:
        if self.get_time() - self.contact_time > MAX_PROXY_SILENCE:
            self.drop_cache()
            self.proxy_id, self.contact_time = self.world.random.randrange(PROXY_COUNT), self.get_time()
            self.epoch, self.expiry_time, self.cache.uncovered_slots = 0, 0, ALL_SLOTS
            self.epoch_count += 1
        self.send_renewal()
        self.start_timer(RENEWAL_PERIOD, self.renew_periodically)

    def send_renewal(self) -> None:
        world, send_time, proxy_id, epoch_count = self.world, self.get_time(), self.proxy_id, self.epoch_count
        epoch, position = self.epoch, self.position

        def handle_reply(update: SessionUpdate) -> None:
            is_new_epoch = update.epoch != self.epoch
            if proxy_id != self.proxy_id or (is_new_epoch and epoch_count != self.epoch_count):
                return
            self.contact_time = self.get_time()
            expiry_time = (send_time if world.has_rule("count_term_from_send") else self.get_time()) + SESSION_TERM
            if is_new_epoch or update.start_position > self.position:
                if world.has_rule("drop_cache_with_epoch"):
                    self.drop_cache()
                self.epoch, self.position = update.epoch, update.start_position + len(update.entries)
                self.expiry_time, self.cache.uncovered_slots = expiry_time, update.uncovered_slots
                self.epoch_count += is_new_epoch
                self.send_renewal()
            else:
                self.apply_entries(update)
                self.expiry_time = max(self.expiry_time, expiry_time)
            world.check_mount(self)
        world.call_set(self, proxy_id, lambda proxy, reply: proxy.proxy.serve_renewal(
            self.mount_id, epoch, position, lambda update: reply(lambda: handle_reply(update))))

    def apply_entries(self, update: SessionUpdate) -> None:
        cache = self.cache
        for entry in update.entries[self.position - update.start_position:]:
            self.position += 1
            if entry.version is None:
                kind = "dropped_without_change" if entry.slots else "dropped_by_change"
                self.world.counts[kind] += cache.invalidate_keys(entry)
                cache.uncovered_slots = update.uncovered_slots if entry.slots else cache.uncovered_slots
                continue
            assert entry.key is not None
            if self.world.has_rule("discard_watch_overtaken_by_notification"):
                cache.invalidation_counts[entry.key] += 1
            if entry.key in cache.versions:
                cache.versions[entry.key] = max(cache.versions[entry.key], entry.version)

    def handle_push(self, update: SessionUpdate) -> None:
        if update.epoch == self.epoch and update.start_position <= self.position:
            self.apply_entries(update)
        self.send_renewal()

    def read_key(self) -> None:
        world, cache = self.world, self.cache
        key = world.random.choice(ALL_KEYS)
        if key in cache.versions and self.is_valid():
            world.counts["cached_reads"] += 1
            return world.check_mount(self)
        min_version, invalidation_count = world.committed_versions[key], cache.invalidation_counts[key]
        proxy_id, epoch = self.proxy_id, self.epoch

        def handle_reply(version: int, is_granted: bool) -> None:
            world.counts["remote_reads"] += 1
            if version < min_version:
                raise Violation(f"time={world.time:.3f} key={key} version={version} min_version={min_version}")
            is_overtaken = cache.invalidation_counts[key] != invalidation_count
            if is_overtaken and world.has_rule("discard_overtaken_grant_in_mount"):
                return
            if get_slot(key) in cache.uncovered_slots and world.has_rule("refuse_uncovered_grant"):
                return
            if is_granted:
                cache.versions[key] = max(version, cache.versions.get(key, version))
                world.check_mount(self)

        if key == EXCLUSIVE_KEY:
            world.call_owner(self, key, lambda owner, reply: owner.owner.serve_binding(
                self.mount_id, proxy_id, lambda *values: reply(lambda: handle_reply(*values))))
        elif key in READ_KEYS and world.random.random() < 0.5:
            world.call_set(self, proxy_id, lambda proxy, reply: proxy.proxy.serve_read(
                key, self.mount_id, epoch, lambda *values: reply(lambda: handle_reply(*values))))
        else:
            world.call_owner(self, key, lambda owner, reply: owner.owner.serve_read(
                key, Holder(proxy_id, self.mount_id), lambda *values: reply(lambda: handle_reply(*values))))
