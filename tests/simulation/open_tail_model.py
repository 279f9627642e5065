#!/usr/bin/env python3
"""Exhaustive model of the open tail (journal/open-tail.md). Usage: open_tail_model.py [--trace] [RULE...]

It checks the protocol, and then checks it again without each rule, which must give a violation.

One program on mount A runs SCRIPT, checks each write, and ignores the result of close. Client B reads, appends
and truncates. A byte is one write. Time is not modelled: any wait can end at any step, which covers outages,
partitions and pauses of every length. The faults are lost requests and replies, a delayed duplicate, a
failover or slot move, a full set, an eviction, a killed job, and the death of the mount or its host.

Assumed from the existing code: the log is linearizable, an unbuffered write takes effect at most once and not
after its timeout, and a holder's term ends before its lease is revoked. A save is one step, because one
conditional commit publishes its chunks. Saves get no help from retry records, which expire.
"""
import sys
from collections import deque, namedtuple

SCRIPT = ("write", "write", "write", "fsync", "write", "write", "close")
MAX_CHANGE_COUNT = 2  # By client B.
MAX_TIMEOUT_COUNT = 2

RULES = {
    "open_before_buffering": "R1: a write is buffered only after a reply has shown the tail",
    "open_needs_lease": "R1: a commit opens a tail only together with the write lease",
    "buffer_within_term": "R1: a write is buffered only within the lease's term",
    "no_buffering_while_closing": "R2: no write is buffered once the close has been requested",
    "close_only_when_saved": "R2: a client that discards writes leaves the tail open",
    "close_on_fsync": "R2: fsync and close wait for the close of the tail",
    "close_before_release": "R2: the lease is not released before the tail is closed",
    "close_after_timeout": "R2: a write that has timed out may have opened the tail",
    "truncation_bound": "R3: only a truncation to at most the tail's end closes it",
    "append_keeps_tail": "R3: another client's append leaves it open",
    "revocation_keeps_tail": "R3: a revocation or an eviction leaves it open",
    "tail_is_logged": "R3: it survives a failover and a move",
    "recall_before_read": "R4: another client recalls the lease first",
    "own_loss_is_error": "R4: the writer's mount also fails reads after it has discarded writes",
    "no_discard_on_timeout": "R5: a timeout discards nothing",
    "save_checks_id": "R5: a save names its tail",
    "save_checks_size": "R5: a save names the file's size",
    "resume_from_end": "R5: the tail's end tells which saves have been committed",
}

State = namedtuple(
    "State",
    # The log: content, tail as (id, end), write lease and eviction.
    "content tail is_leased is_evicted "
    # Mount A. `buffer` has (offset, byte) pairs. `call` is the one request in flight, and `reply` its answer.
    "is_alive tail_id last_id is_open has_term is_closing buffer lost_id call reply duplicate "
    # The program.
    "step is_waiting exit_code "
    # For the checks. `expected` has every acknowledged write and B's changes, in real-time order.
    "expected was_revoked has_loss_cause change_count timeout_count violation",
    defaults=((), None, False, False, True, 0, 0, False, False, False, (), 0, None, None, None,
              0, False, None, (), False, False, 0, 0, None))


def write_byte(content, offset, byte):
    return content[:offset] + ("0",) * (offset - len(content)) + (byte,) + content[offset + 1:]


def resize(content, size):
    return content[:size] + ("0",) * (size - len(content))


class Model:
    def __init__(self, removed_rule=None):
        self.rules = set(RULES) - {removed_rule}

    def apply_request(self, state, request):
        """Yields (is_fault, state, reply) for each way in which the set can answer."""
        kind, tail_id = request[:2]
        has_tail = state.tail is not None and state.tail[0] == tail_id
        if state.is_evicted:
            yield False, state, ("refused",)
        elif kind == "close":
            yield False, state._replace(tail=None, is_leased=False) if has_tail else state, ("closed",)
        elif kind == "write":
            offset, byte = request[2:]
            content = write_byte(state.content, offset, byte)
            written = state._replace(content=content, expected=write_byte(state.expected, offset, byte))
            yield True, state, ("refused",)
            if tail_id and state.tail is None:
                opened = written._replace(tail=(tail_id, len(content)))
                yield False, opened._replace(is_leased=True), ("opened",)
                if "open_needs_lease" not in self.rules:
                    written = opened
            yield False, written, ("written",)  # Another client has the file open.
        else:
            writes, closes = request[2:]
            if not has_tail and "save_checks_id" in self.rules:
                yield False, state, ("closed",)
            elif writes[0][0] != len(state.content) and "save_checks_size" in self.rules:
                yield False, state, ("other_size", state.tail[1] if state.tail else 0)
            else:
                yield True, state._replace(has_loss_cause=True), ("refused",)  # A full set.
                content = state.content
                for offset, byte in writes:
                    content = write_byte(content, offset, byte)
                saved = state._replace(content=content)
                if has_tail:
                    saved = saved._replace(tail=None if closes else (tail_id, len(content)),
                                           is_leased=state.is_leased and not closes)
                yield False, saved, ("closed",) if closes else ("saved", len(content))

    def end_tail(self, state):
        return state._replace(tail_id=0, is_open=False, has_term=False, is_closing=False, buffer=())

    def discard_writes(self, state):
        if "close_only_when_saved" not in self.rules:
            return state._replace(buffer=(), lost_id=state.tail_id, is_closing=True)
        violation = None if state.has_loss_cause else "writes were discarded without a cause"
        return self.end_tail(state)._replace(lost_id=state.tail_id, violation=violation)

    def handle_reply(self, state):
        call, reply = state.call, state.reply
        state = state._replace(call=None, reply=None)
        if call[0] == "write":
            if reply[0] == "refused":
                return state._replace(exit_code=1, is_waiting=False)
            is_open = reply[0] == "opened"
            return state._replace(step=state.step + 1, is_waiting=False, is_open=is_open,
                                  has_term=is_open and state.has_term)
        if reply[0] == "closed":
            return self.end_tail(state)
        end = reply[-1]
        if reply[0] == "saved" or (reply[0] == "other_size" and end > state.buffer[0][0]
                                   and "resume_from_end" in self.rules):
            return state._replace(buffer=tuple(item for item in state.buffer if item[0] >= end))
        return self.discard_writes(state)

    def list_program_steps(self, state):
        operation = SCRIPT[state.step]
        if not state.is_alive:
            yield "exits", False, state._replace(exit_code=0 if operation == "close" else 1)
            return
        if operation == "write":
            if state.is_waiting:
                return
            offset, byte = SCRIPT[:state.step].count("write"), "abcdefgh"[state.step]
            if state.lost_id:
                yield "write fails", False, state._replace(exit_code=1)
                return
            size = state.buffer[-1][0] + 1 if state.buffer else offset
            has_tail = state.is_open or ("open_before_buffering" not in self.rules and state.tail_id)
            has_term = state.has_term or not {"buffer_within_term", "open_before_buffering"} <= self.rules
            if (has_tail and has_term and size == offset
                    and (state.buffer or not state.tail or state.tail[1] == offset)
                    and (not state.is_closing or "no_buffering_while_closing" not in self.rules)):
                yield f"buffers {byte}", False, state._replace(
                    buffer=state.buffer + ((offset, byte),), step=state.step + 1,
                    expected=write_byte(state.expected, offset, byte))
            elif state.tail_id:
                yield "write drains", False, state._replace(is_closing=True)
            elif state.call is None:
                new_id = state.last_id + 1
                yield f"writes {byte} through", False, state._replace(
                    call=("write", 0, offset, byte), is_waiting=True)
                yield f"writes {byte} and opens", False, state._replace(
                    call=("write", new_id, offset, byte), is_waiting=True, tail_id=new_id, last_id=new_id,
                    has_term=True)
            return
        if operation == "close":
            yield "close is abandoned", True, state._replace(exit_code=0)
        if state.buffer or (state.tail_id and "close_on_fsync" in self.rules):
            yield f"{operation} drains", False, state._replace(is_closing=True)
        elif operation == "close":
            yield "exits", False, state._replace(exit_code=0)
        elif state.lost_id:
            yield "fsync fails", False, state._replace(exit_code=1)
        else:
            is_saved = state.tail is None and state.content == state.expected
            yield "fsync returns", False, state._replace(
                step=state.step + 1, violation=None if is_saved else "fsync has left the file incomplete")

    def list_mount_steps(self, state):
        if state.tail_id:
            yield "idle timeout or recall", False, state._replace(is_closing=True)
        if state.call is None and state.buffer:
            request = ("save", state.tail_id, state.buffer, state.is_closing)
            yield "sends save", False, state._replace(call=request)
        elif state.call is None and state.tail_id and state.is_closing:
            yield "sends close", False, state._replace(call=("close", state.tail_id))
        if state.is_leased and (not state.tail_id or (
                "close_before_release" not in self.rules and not state.buffer)):
            yield "releases the lease", False, state._replace(is_leased=False, has_term=False)
        if state.reply is not None:
            yield f"gets {state.reply}", False, self.handle_reply(state)
        elif state.call is not None:
            for is_fault, applied, reply in self.apply_request(state, state.call):
                yield f"set answers {reply}", is_fault, applied._replace(reply=reply)
        if state.call is not None and state.timeout_count < MAX_TIMEOUT_COUNT:
            lost = state._replace(call=None, reply=None, timeout_count=state.timeout_count + 1)
            if state.call[0] == "write":
                lost = lost if "close_after_timeout" in self.rules else self.end_tail(lost)
                yield "write times out", True, lost._replace(exit_code=1, is_waiting=False)
            elif "no_discard_on_timeout" not in self.rules and state.buffer:
                yield "save times out", True, self.discard_writes(lost)
            else:
                yield "request times out", True, lost
                yield "request times out, and a copy stays", True, lost._replace(duplicate=state.call)
        if state.has_term:
            yield "term ends", True, state._replace(has_term=False)
        dead = self.end_tail(state)._replace(is_alive=False, call=None, reply=None, is_waiting=False, lost_id=0)
        if state.call is not None and state.call[0] != "write":
            dead = dead._replace(duplicate=state.call)
        yield "mount or host dies", True, dead

    def list_set_steps(self, state):
        kept_tail = state.tail if "revocation_keeps_tail" in self.rules else None
        if not state.has_term:
            revoked = state._replace(is_leased=False, was_revoked=True, tail=kept_tail)
            if state.is_leased:
                yield "lease is revoked", True, revoked
            if not state.is_evicted:
                yield "eviction", True, revoked._replace(is_evicted=True, has_loss_cause=True)
        if "tail_is_logged" not in self.rules:
            yield "failover", True, state._replace(tail=None)
        if state.duplicate is not None:
            for _, applied, _ in self.apply_request(state._replace(duplicate=None), state.duplicate):
                yield f"late copy of {state.duplicate}", True, applied
        if state.is_leased or state.change_count == MAX_CHANGE_COUNT:
            return
        state = state._replace(change_count=state.change_count + 1)
        has_conflict = state.has_loss_cause or state.tail is not None
        yield "B appends", True, state._replace(
            content=state.content + ("X",), expected=state.expected + ("X",), has_loss_cause=has_conflict,
            tail=state.tail if "append_keeps_tail" in self.rules else None)
        for size in {0, 1, len(state.content), len(state.content) + 1}:
            closes = state.tail is None or size <= state.tail[1] or "truncation_bound" not in self.rules
            yield f"B truncates to {size}", True, state._replace(
                content=resize(state.content, size), expected=resize(state.expected, size),
                tail=None if closes else state.tail, has_loss_cause=state.has_loss_cause or not closes)

    def list_steps(self, state):
        if state.exit_code is None:
            yield from self.list_program_steps(state)
            if not state.is_waiting:
                yield "job is killed", True, state._replace(exit_code=137)
        if state.is_alive:
            yield from self.list_mount_steps(state)
        yield from self.list_set_steps(state)

    def find_violation(self, state):
        if state.violation:
            return state.violation
        is_complete = state.content == state.expected
        if not state.is_leased or "recall_before_read" not in self.rules:
            if state.tail is None and not is_complete:
                return "B reads a wrong file without an error"
            if state.tail is not None and not (state.was_revoked or state.lost_id or not state.is_alive):
                return "B gets an error although nothing has failed"
        if state.is_alive and not state.is_evicted and not state.buffer and not is_complete:
            if state.tail is None or state.tail[0] != state.lost_id or "own_loss_is_error" not in self.rules:
                return "a reader on A reads a wrong file without an error"
        return None

    def check(self):
        """Returns the number of states, the first violation, and the steps that lead to it."""
        parents, sources, queue = {State(): None}, {}, deque([State()])

        def make_result(state, violation):
            trace = []
            while parents[state] is not None:
                state, name = parents[state]
                trace.append(name)
            return len(parents), violation, trace[::-1]

        while queue:
            state = queue.popleft()
            if violation := self.find_violation(state):
                return make_result(state, violation)
            for name, is_fault, successor in self.list_steps(state):
                if not is_fault:
                    sources.setdefault(successor, []).append(state)
                if successor not in parents:
                    parents[successor] = state, name
                    queue.append(successor)
        # Without further faults, a live mount must complete the file unless its writes had to be discarded.
        finished = {state for state in parents if state.exit_code is not None and (
            state.lost_id or (state.tail is None and state.content == state.expected))}
        queue = deque(finished)
        while queue:
            for source in sources.get(queue.popleft(), ()):
                if source not in finished:
                    finished.add(source)
                    queue.append(source)
        for state in parents:
            if state.is_alive and not state.is_evicted and state not in finished:
                return make_result(state, "the tail stays open for good")
        return len(parents), None, []


def main():
    names = [argument for argument in sys.argv[1:] if argument != "--trace"] or [None, *RULES]
    is_expected = True
    for name in names:
        state_count, violation, trace = Model(name).check()
        print(f"{'without ' + name if name else 'all rules':36} {state_count:9,} states: {violation or 'no violation'}")
        if trace and "--trace" in sys.argv:
            print("    " + "; ".join(trace))
        is_expected &= (violation is None) == (name is None)
    sys.exit(0 if is_expected else 1)


main()
