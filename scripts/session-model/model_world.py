"""The model's sets, faults and invariants. Raft is abstract: a proposal commits after a delay, and a failover commits
a prefix of the pending ones."""

import collections
import itertools
from typing import Callable

from model_mount import Mount
from model_owner import Binding, Change, Owner
from model_proxy import Proxy
from model_runtime import (ALL_KEYS, EXCLUSIVE_KEY, MOUNT_COUNT, PROXY_COUNT, READ_KEYS, SET_COUNT, SILENCE_TIMEOUT,
                           SLOT_COUNT, WATCHED_KEYS, Address, Callback, Faults, Holder, Process, Runtime, Violation,
                           get_slot)

FAULT_SECONDS, CONVERGENCE_SECONDS = 40, 14

# Gets the called leader, and a function that sends the caller a message with the given handler.
Request = Callable[["Leader", Callable[[Callback], None]], None]


class ReplicaSet:
    """The logged state that does not move with a slot, and the marks. World has the rest."""

    def __init__(self, world: "World", set_id: int) -> None:
        self.world, self.set_id = world, set_id
        self.address: Address = ("set", set_id)
        self.marks: dict[int, set[Holder]] = collections.defaultdict(set)  # By key.
        self.logged_mount_ids: set[int] = set()
        self.deposed_leader: Leader | None = None
        self.leader: Leader | None = Leader(self)

    def fail_over(self) -> None:
        world, leader = self.world, self.leader
        if not leader:
            return
        world.counts["failovers"] += 1
        for apply_command, _ in leader.proposals[:world.random.choice([0, world.random.randint(0, 8)])]:
            apply_command()
        leader.last_owned_slots = leader.get_owned_slots()
        self.leader, self.deposed_leader = None, leader
        leader.stop_time = world.time + (0 if world.has_rule("confirm_leadership") else 3)
        is_outage = world.random.random() < world.faults.outage_fraction
        world.schedule(6 if is_outage else world.random.uniform(0.01, 0.3), self.elect_leader)

    def elect_leader(self) -> None:
        self.leader = Leader(self)


class Leader(Process):
    """All of its state is lost in a failover."""

    def __init__(self, replica_set: ReplicaSet) -> None:
        super().__init__(replica_set.world, replica_set.address)
        self.world: World = replica_set.world
        self.replica_set, self.set_id = replica_set, replica_set.set_id
        self.takeover_time = self.get_time()
        self.proposals: list[tuple[Callback, Callback]] = []
        self.is_slow = self.world.random.random() < 0.5
        self.last_owned_slots: frozenset[int] | None = None
        self.owner, self.proxy = Owner(self), Proxy(self)
        if self.set_id < PROXY_COUNT:
            self.proxy.start_timers()

    def is_current(self) -> bool:
        return self.last_owned_slots is None

    def get_owned_slots(self) -> frozenset[int]:
        if self.last_owned_slots is not None:
            return self.last_owned_slots
        return frozenset(slot for slot, owner_id in enumerate(self.world.slot_owners) if owner_id == self.set_id)

    def propose_command(self, apply_command: Callback, finish: Callback = lambda: None) -> None:
        def commit_first() -> None:
            if self.is_current():
                for step in self.proposals.pop(0):
                    step()
        self.proposals.append((apply_command, finish))
        max_seconds = self.world.faults.max_commit_seconds if self.is_slow else 0.005
        self.start_timer(self.world.random.uniform(0.001, max_seconds), commit_first)


class World(Runtime):
    def __init__(self, seed: int, removed_rule: str | None = None, faults: Faults | None = None) -> None:
        super().__init__(seed, removed_rule, faults)
        # As partition_end_times, for calls. Replies still pass.
        self.refusal_end_times: dict[tuple[Address, Address], float] = collections.defaultdict(float)
        self.longest_change_seconds = 0.0
        self.committed_versions = dict.fromkeys(ALL_KEYS, 0)
        self.returned_versions = dict.fromkeys(ALL_KEYS, 0)
        self.notified_versions = dict.fromkeys(WATCHED_KEYS, 0)  # Logged after a notification has completed.
        self.binding: Binding | None = None
        self.former_proxy_ids: set[int] = set()  # Of the holder's earlier bindings.
        self.slot_owners: list[int | None] = [SET_COUNT - 1 - slot for slot in range(SLOT_COUNT)]
        self.slot_epochs = [0] * SLOT_COUNT
        self.sets = [ReplicaSet(self, set_id) for set_id in range(SET_COUNT)]
        self.mounts = [Mount(self, mount_id) for mount_id in range(MOUNT_COUNT)]

    def call_set(self, source: Process, set_id: int, request: Request) -> None:
        """A caller does not know which leader is current."""
        replica_set = self.sets[set_id]
        deposed = replica_set.deposed_leader
        found = deposed if deposed and deposed.is_running() and self.random.random() < 0.5 else replica_set.leader
        if found and self.time >= self.refusal_end_times[source.address, replica_set.address]:
            leader = found
            self.send_message(source, leader,
                              lambda: request(leader, lambda handler: self.send_message(leader, source, handler)))

    def call_owner(self, source: Process, key: int, request: Request) -> None:
        if (owner_id := self.slot_owners[get_slot(key)]) is not None:
            self.call_set(source, owner_id, request)

    # The invariants.

    def check_mount(self, mount: Mount, has_converged: bool = False) -> None:
        """A usable lease has the committed version. A usable watch has at least that of the last returned change."""
        for key, version in mount.cache.versions.items() if mount.is_valid() else ():
            may_lag = key in WATCHED_KEYS and not has_converged
            min_version = (self.returned_versions if may_lag else self.committed_versions)[key]
            if version < min_version:
                raise Violation(f"time={self.time:.3f} mount_id={mount.mount_id} key={key} version={version} "
                                f"min_version={min_version}")
            if key == EXCLUSIVE_KEY:
                mount.last_exclusive_use_time = self.time

    def check_mounts(self) -> None:
        for mount in self.mounts:
            self.check_mount(mount)

    def commit_version(self, key: int) -> int:
        self.committed_versions[key] += 1
        self.check_mounts()
        return self.committed_versions[key]

    def revoke_exclusive_lease(self) -> None:
        """Only a holder that has long been unable to use the lease may lose it."""
        assert self.binding
        unused_seconds = self.time - self.mounts[self.binding.mount_id].last_exclusive_use_time
        if unused_seconds < SILENCE_TIMEOUT / 2:
            raise Violation(f"time={self.time:.3f} a live holder lost its lease: unused_seconds={unused_seconds:.3f}")
        self.counts["revocations"] += 1
        self.binding = None
        self.former_proxy_ids.clear()
        self.commit_version(EXCLUSIVE_KEY)

    # The load and the faults.

    def start_change(self) -> None:
        key, start_time = self.random.choice(READ_KEYS + WATCHED_KEYS), self.time
        is_abandoned = self.random.random() < self.faults.abandoned_fraction
        has_returned = False
        last_target: tuple[Leader, int] | None = None

        def handle_return(version: int) -> None:
            nonlocal has_returned
            if not has_returned:
                has_returned = True
                self.counts["changes"] += 1
                self.longest_change_seconds = max(self.longest_change_seconds, self.time - start_time)
                self.returned_versions[key] = max(self.returned_versions[key], version)
                self.check_mounts()
        change = Change(key, handle_return)

        def send_to_current_owner() -> None:
            nonlocal last_target
            if has_returned or (is_abandoned and last_target):
                return
            owner_id = self.slot_owners[get_slot(key)]
            leader = None if owner_id is None else self.sets[owner_id].leader
            if leader and last_target != (leader, self.slot_epochs[get_slot(key)]):
                last_target = (leader, self.slot_epochs[get_slot(key)])
                leader.owner.serve_change(change)
            self.schedule(0.05, send_to_current_owner)
        send_to_current_owner()

    def start_partition(self) -> None:
        addresses = [replica_set.address for replica_set in self.sets] + [mount.address for mount in self.mounts]
        first = self.random.choice(addresses)
        others = self.random.sample(addresses, self.random.choice([1, 2, 4, len(addresses)]))
        end_time = self.time + self.random.choice([0.5, 2, 8]) * self.random.uniform(0.5, 1)
        directions = self.random.choice([[True], [False], [True, False]])
        end_times = self.random.choice([self.partition_end_times, self.refusal_end_times])
        for other, is_outgoing in itertools.product(others, directions):
            end_times[(first, other) if is_outgoing else (other, first)] = end_time

    def start_pause(self) -> None:
        self.random.choice(self.mounts).pause_end_time = self.time + self.random.choice([0.3, 1.5, 6])

    def start_move(self) -> None:
        slot = self.random.randrange(SLOT_COUNT)
        source_id = self.slot_owners[slot]
        if source_id is None or not self.sets[source_id].leader:
            return
        source = self.sets[source_id]
        destination = self.random.choice([other for other in self.sets if other is not source])
        self.slot_owners[slot] = None
        self.slot_epochs[slot] += 1
        marks = {key: source.marks.pop(key) for key in list(source.marks) if get_slot(key) == slot}

        def acquire_slot() -> None:
            self.slot_owners[slot] = destination.set_id
            self.counts["moves"] += 1
            if self.has_rule("move_marks_with_slot"):
                destination.marks.update(marks)
            if destination.leader:
                destination.leader.owner.record_acquisition()
        self.schedule(self.random.uniform(0.005, 0.05), acquire_slot)

    def run_events(self) -> None:
        choose = self.random.choice
        self.run_until(1)
        self.repeat_randomly(lambda: self.faults.change_rate, self.start_change)
        self.repeat_randomly(lambda: self.faults.partition_rate, self.start_partition)
        self.repeat_randomly(lambda: self.faults.pause_rate, self.start_pause)
        self.repeat_randomly(lambda: self.faults.move_rate, self.start_move)
        self.repeat_randomly(lambda: self.faults.proxy_failover_rate,
                             lambda: choose(self.sets[:PROXY_COUNT]).fail_over())
        self.repeat_randomly(lambda: self.faults.owner_failover_rate,
                             lambda: choose(self.sets[PROXY_COUNT:]).fail_over())
        self.run_until(FAULT_SECONDS)
        self.faults = Faults(change_rate=0, read_rate=0)
        self.run_until(FAULT_SECONDS + CONVERGENCE_SECONDS)
        for mount in self.mounts:
            self.check_mount(mount, has_converged=True)
