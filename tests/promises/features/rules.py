#!/usr/bin/env -S python3 -B
"""Checks the records of a run, and prints a verdict for each promise: rules.py DIRECTORY."""
import bisect
import collections
import glob
import json
import math
import re
import sys

MIB = 1 << 20
BLOCK_COUNT, BLOCKS_PER_CHUNK = 640, 64
QUOTAS = {"bytes": 24 * MIB, "files": 150}
SHORT_TIMEOUT_CLIENTS, SHORT_TIMEOUT_SECONDS = ("m3", "l1"), 5
CLOCK_TOLERANCE_SECONDS = 1
EPOCH_SECONDS, CLOCK_OFFSET_STEP_SECONDS = 10, 4
MAX_STALL_SECONDS = 15  # Beyond the duration of the faults that a call overlaps.
WRITE_THROUGH_CLIENT = "m4"
# These can report lost buffered writes. In compare_names, "create" and "replace" include a write and a close.
LOSS_REPORTING_OPERATIONS = {"write", "fsync", "close", "rename", "create", "replace"}
KILLED_MOUNT_ERRORS = {"ENOTCONN", "ECONNABORTED", "ELOOP"}
RECOVERY_ERRORS = {"ETIMEDOUT", "ESHUTDOWN"}
# ECOMM is recorded for a failed command. These patterns match the messages of RECOVERY_ERRORS, and those for a lost
# list of snapshots or a name of a lost file.
RECOVERY_MESSAGE_PATTERN = (r"evicted all clients|endpoint shutdown|timed out|within \d+ m?s|waits for replica set"
                            r"|outcome of the request is no longer known")
LOSS_MESSAGE_PATTERN = r"has no snapshot|the snapshot lacks inode"
# After a fault, the new leader fences a write that has timed out in about 12 s. A handover restarts that period.
UNFINISHED_WRITE_SECONDS = 30
REVIVALS = {"revive_set", "revive_lagging_survivor"}


def load_lines(directory, prefix):
    return [json.loads(text) for path in glob.glob(f"{directory}/{prefix}*.jsonl") for text in open(path)]


def group_lines(lines, key):
    groups = collections.defaultdict(list)
    for line in sorted(lines, key=lambda line: line["start"]):
        groups[line.get(key)].append(line)
    return groups


def get_worker_name(stream_path):
    return stream_path.rpartition("/")[2].rpartition("-")[0]


def match_lost_file(lost_files, stream_path):
    """Returns the length of the longest of `lost_files` that is a prefix of the stream, or None.

    An empty file is a prefix of every stream, so its match removes it from `lost_files`.
    """
    files = [file for file in lost_files if stream_path in file["stream_paths"]]
    length = max((file["length"] for file in files), default=None)
    if length == 0:
        lost_files.remove(files[0])
    return length


def get_undo_interval(time, creations):
    """Returns the interval of the state that `--at` may read. `creations` are successful calls of `snapshot create`.

    A stall can raise the offset of the timestamps from the wall clock. That shifts the boundaries of the epochs, which
    the times of later snapshots show, and the result for a time near that change.
    """
    later_starts = [call["start"] for call in creations if call["start"] > time + CLOCK_OFFSET_STEP_SECONDS]
    next_start = min(later_starts, default=None)
    if next_start and all(call["result"] % EPOCH_SECONDS == 0 for call in creations if call["start"] <= next_start):
        boundary = time // EPOCH_SECONDS * EPOCH_SECONDS
        return boundary - CLOCK_TOLERANCE_SECONDS, boundary + CLOCK_TOLERANCE_SECONDS
    return time - EPOCH_SECONDS - CLOCK_OFFSET_STEP_SECONDS - CLOCK_TOLERANCE_SECONDS, time + CLOCK_TOLERANCE_SECONDS


def has_command_error(line, pattern):
    return line["error"] == "ECOMM" and re.search(pattern, line["message"])


class Checker:
    def __init__(self, directory):
        self.directory, self.faults = directory, load_lines(directory, "faults")
        self.check_counts, self.figures = collections.Counter(), collections.Counter()
        self.violations = collections.defaultdict(list)

    def check_rule(self, promise, holds, *evidence):
        self.check_counts[promise] += 1
        if not holds:
            self.violations[promise].append(evidence)

    def list_faults(self, start, end):
        return [fault for fault in self.faults if fault["start"] <= end and start <= fault["end"]]

    def overlaps_revival(self, start, end):
        """True if the interval overlaps that from the stop of a set's first member to the end of its recovery."""
        return any(fault["operation"] in REVIVALS for fault in self.list_faults(start, end))

    def list_permitted_errors(self, line, start):
        client, errors = line["client"], set()
        can_report_loss = line["operation"] in LOSS_REPORTING_OPERATIONS and client != WRITE_THROUGH_CLIENT
        loss_errors = {"EIO"} if can_report_loss else set()
        if client in SHORT_TIMEOUT_CLIENTS and line["end"] - start > SHORT_TIMEOUT_SECONDS:
            errors |= {"ETIMEDOUT"} | loss_errors
        for fault in self.list_faults(start, line["end"]):
            if "all" in fault["silent_clients"]:
                errors |= RECOVERY_ERRORS | loss_errors
                if has_command_error(line, RECOVERY_MESSAGE_PATTERN):
                    errors.add("ECOMM")
            elif client in fault["silent_clients"]:
                errors |= KILLED_MOUNT_ERRORS if fault["operation"] == "kill_mount" else loss_errors
            elif fault["operation"] == "lower_quota" and line["operation"] in LOSS_REPORTING_OPERATIONS:
                errors |= {"EDQUOT"} | loss_errors if line.get("path", "").startswith("/streams/") else set()
        return errors

    def check_error(self, line, start=None):
        """An error needs a fault since `start` that causes this errno on this client."""
        self.check_rule("no unexplained error", not line["error"] or line["error"] in self.list_permitted_errors(
            line, start or line["start"]), line)

    def check_snapshot_error(self, line, start, end):
        """A revival can invalidate a snapshot taken between `start` and `end`. A confirmation can fail its creation."""
        # A command reports ESTALE, and EIO for a file that was suspect at that time, only in its message.
        reports_revival = has_command_error(line, "in a revival")
        if (line["error"] in ("ESTALE", "EIO") or reports_revival) and self.overlaps_revival(start, end):
            return
        if has_command_error(line, LOSS_MESSAGE_PATTERN) and any(
                fault["operation"] == "revive_lagging_survivor" for fault in self.list_faults(start, end)):
            return
        if line["operation"] == "create" and "lost in a revival" in line.get("message", "") and any(
                fault["operation"] == "confirm_disks" for fault in self.list_faults(start, end)):
            return
        self.check_error(line)

    def get_last_change_time(self, calls):
        """A write beyond the first MiB that has timed out remains unfinished until the inode's leader fences it."""
        end_times = [calls[-1]["end"]]
        if any(call["operation"] == "write" and call["offset"] + call["length"] > MIB for call in calls):
            for call in calls:
                if call["operation"] in ("write", "fsync", "close") and call["error"] in ("ETIMEDOUT", "EIO"):
                    end_time = max(line["end"] for line in [call, *self.list_faults(call["start"], call["end"])])
                    end_times.append(end_time + UNFINISHED_WRITE_SECONDS)
        return max(end_times)

    def check_stream(self, calls, reads, lost_length):
        """`lost_length` is the length of the file in /lost+found that may replace the stream's name, or None."""
        writes = [call for call in calls if call["operation"] == "write" and not call["error"]]
        attempts = [call for call in calls if call["operation"] == "write"]
        failures = [call for call in calls if call["error"] and call["operation"] in ("write", "fsync", "close")]
        syncs = [call for call in calls if call["operation"] in ("fsync", "close") and not call["error"]]
        renames = [call for call in calls if call["operation"] == "rename" and not call["error"]]
        closes, final_sizes = [call for call in calls if call["operation"] == "close"], set()
        unlinks = [call for call in calls if call["operation"] == "unlink"]
        faults = self.list_faults(calls[0]["start"], calls[-1]["end"])
        loss_time = next((fault["end"] for fault in faults if fault["operation"] == "loss"), math.inf)
        is_revived, writes_through = loss_time != math.inf, calls[0]["client"] == WRITE_THROUGH_CLIENT

        def get_written_size(time):
            return max((call["offset"] + call["result"] for call in writes if call["end"] < time), default=0)

        def may_be_suspect(read, time):
            return read["error"] == "EIO" and self.overlaps_revival(
                calls[0]["start"], min(self.get_last_change_time(calls), time))

        def may_be_incomplete(read, time):
            """The writer was lost within the stream, or a call has reported that its writes were not saved."""
            is_refusal = read["error"] == "EIO" or has_command_error(read, "was incomplete")
            return is_refusal and not writes_through and (failures or any(
                fault["start"] < time and {"all", calls[0]["client"]} & set(fault["silent_clients"])
                for fault in faults))

        def get_saved_size(time):
            sync_times = [time] if writes_through else [call["start"] for call in syncs if call["end"] < time]
            return get_written_size(max(sync_times, default=0))

        for call in calls:
            # A call can report the loss of the writes since the last successful sync.
            start = max((sync["start"] for sync in syncs if sync["end"] < call["start"]), default=calls[0]["start"])
            self.check_error(call, None if writes_through or call in unlinks else start)
        saved_size = get_saved_size(math.inf)
        is_in_lost_and_found = lost_length is not None and lost_length >= saved_size
        self.figures["streams_in_lost_and_found"] += is_in_lost_and_found
        boundaries = {0} | {call["offset"] + call["length"] for call in attempts}
        for views in group_lines([read for read in reads if "snapshot" in read], "snapshot").values():
            start, end = views[0]["interval"]
            failed_views = [view for view in views if view["error"] not in (None, "ENOENT")]
            for view in failed_views:
                if not may_be_suspect(view, end) and not may_be_incomplete(view, end):
                    self.check_snapshot_error(view, start, end)
            if failed_views or end > loss_time:
                continue
            states = {(view["suffix"], *view["result"].values()) for view in views if not view["error"]}
            min_size = get_saved_size(start)
            max_size = max((call["offset"] + call["length"] for call in attempts if call["start"] < end), default=0)
            must_exist = not is_in_lost_and_found and not calls[0]["error"] and calls[0]["end"] < start and not any(
                call["start"] < end for call in unlinks)
            self.check_rule("a snapshot of a stream has one name and a synced prefix", must_exist <= len(states) <= 1
                            and all(min_size <= size == length <= max_size and is_prefix
                                    for _, size, length, is_prefix, *_ in states), views, min_size)
        reads = [read for read in reads if "snapshot" not in read]
        results = [read for read in reads if not read["error"]]
        if any(read["result"]["length"] < get_written_size(read["start"]) for read in results):
            self.figures["files_with_lost_writes"] += 1
            self.check_rule("a loss is reported", failures or is_revived, calls[-3:])
        for read in results:
            result = read["result"]
            self.figures["suspect_files"] += read.get("was_suspect", 0)
            if read.get("was_suspect") and is_revived:
                continue
            self.check_rule("only a prefix is visible", result["is_prefix"] and result["size"] <= result["length"],
                            read)
            if is_revived:
                continue
            self.check_rule("a file that opens has every returned write",
                            read.get("was_suspect") or result["size"] >= get_written_size(read["start"]), read)
            self.check_rule("no fsync or close succeeds after a loss",
                            result["size"] >= min(saved_size, get_written_size(read["start"])), read, calls[-4:])
            # A write at an offset is atomic only within a chunk, until it has returned or in an accepted file.
            partial_writes = [call for call in attempts if call["start"] < read["end"] and not calls[0]["is_append"]
                              and (call["error"] or call["result"] < call["length"] or call["end"] > read["start"]
                                   or read.get("was_suspect"))]
            self.check_rule("the prefix has whole writes", result["size"] in boundaries or (
                result["size"] % MIB == 0
                and any(0 < result["size"] - call["offset"] < call["length"] for call in partial_writes)), read)
            if closes and read["start"] > closes[0]["end"] and closes[0]["error"] in ("EIO", "EDQUOT"):
                final_sizes.add(result["size"])
                self.check_rule("failed writes never appear later", len(final_sizes) == 1, read, calls[-4:])
            self.check_rule("a stream never shrinks", all(
                other["result"]["length"] <= result["size"] for other in results if other["end"] < read["start"]), read)
        if is_revived:
            return
        for read in reads:
            if may_be_suspect(read, read["end"]):
                continue  # The revival has marked it as suspect, and the audit reads it again after `fsck --accept`.
            if may_be_incomplete(read, read["end"]):
                self.figures["reads_of_incomplete_files"] += 1
            elif read["error"] != "ENOENT":
                self.check_error(read)
            elif read["suffix"] and not calls[0]["error"] and calls[0]["end"] < read["start"]:
                self.check_rule("a name is visible until its rename", any(
                    call["operation"] == "rename" and call["start"] < read["end"] for call in calls), read)
        if calls[0]["error"] is None and not unlinks and (audits := [read for read in reads if "is_audit" in read]):
            suffixes = [read["suffix"] for read in audits if not read["error"]]
            self.check_rule("a file has one name", (is_in_lost_and_found and not suffixes) or (
                suffixes == [""] if renames else len(suffixes) == 1), audits)

    def check_streams(self):
        lines = load_lines(self.directory, "write_streams") + load_lines(self.directory, "read_stream")
        # Until the recovery evicts it, a worker can create files on other sets in a directory whose widening is lost.
        # They then have a name only in /lost+found, where the audit must find their saved content.
        lost_files = [line["result"] for line in load_lines(self.directory, "read_lost_files") if not line["error"]]
        loss_time = next((fault["end"] for fault in self.faults if fault["operation"] == "loss"), math.inf)
        earlier_workers = {get_worker_name(line["path"]) for line in lines if line["start"] < loss_time}
        for path, group in group_lines(lines, "path").items():
            if calls := [line for line in group if line["operation"] != "read"]:
                self.figures["streams"] += 1
                lost_length = None
                if not calls[0]["error"] and calls[0]["start"] > loss_time and get_worker_name(path) in earlier_workers:
                    lost_length = match_lost_file(lost_files, path)
                self.check_stream(calls, [line for line in group if line["operation"] == "read"], lost_length)

    def check_blocks(self):
        all_writes = group_lines(load_lines(self.directory, "overwrite_blocks"), "path")
        for path, reads in group_lines(load_lines(self.directory, "read_blocks"), "path").items():
            states = [[0] * BLOCK_COUNT]
            for write in all_writes[path]:
                states.append(states[-1].copy())
                for block in range(write["first_block"], write["first_block"] + write["block_count"]):
                    states[-1][block] = len(states) - 1
            starts, ends = ([write[key] for write in all_writes[path]] for key in ("start", "end"))
            for read in reads:
                # A descriptor of a killed mount fails also after the start of the next mount.
                self.check_error(read, read["open_time"] if read["error"] in KILLED_MOUNT_ERRORS else None)
                if read["error"]:
                    continue
                candidates = states[bisect.bisect(ends, read["start"]):bisect.bisect(starts, read["end"]) + 1]
                first, versions = read["first_block"], read["result"]
                split = min(len(versions), BLOCKS_PER_CHUNK - first % BLOCKS_PER_CHUNK)
                self.check_rule("cached reads are current, and atomic in a chunk", all(
                    any(state[first + begin:first + end] == versions[begin:end] for state in candidates)
                    for begin, end in ((0, split), (split, len(versions))) if begin < end), read)

    def check_names(self):
        for line in load_lines(self.directory, "compare_names"):
            if line["error"] in KILLED_MOUNT_ERRORS | {"EIO"}:
                self.check_error(line)
            else:
                self.check_rule("calls under short leases match a local directory",
                                [line["result"], line["error"]] == line["expected"], line)

    def check_snapshots(self):
        trees = group_lines(load_lines(self.directory, "change_tree"), "tree")
        lines = load_lines(self.directory, "take_snapshots") + load_lines(self.directory, "read_undo_window")
        creations = [line for line in lines if line["operation"] == "create" and not line["error"]]
        losses = [fault for fault in self.faults if fault["operation"] == "loss"]
        for change in (change for changes in trees.values() for change in changes):
            self.check_error(change)
        for name, calls in group_lines(lines, "snapshot").items():
            if name[0] == "@":
                start, end = get_undo_interval(int(name[1:]), creations)
                self.figures["undo_times_with_exact_boundary"] += end - start < EPOCH_SECONDS
            else:
                start, end = calls[0]["start"], calls[0]["end"]
            reads = [call for call in calls if call["operation"] == "read" and not call["error"]]
            for call in calls:
                self.check_snapshot_error(call, start, end)
            for read in reads:
                self.check_rule("a snapshot never changes", read["result"] == reads[0]["result"], read, reads[0])
                for tree, changes in trees.items():
                    if any(changes[0]["start"] < loss["end"] < end and loss["start"] < changes[-1]["end"]
                           for loss in losses):
                        continue  # The tree's latest changes may be lost.
                    saved = [change["digest"] for change in changes if change["end"] < start and not change["error"]]
                    possible = [change["digest"] for change in changes if change["start"] < end][len(saved):]
                    subject = "the undo window" if name[0] == "@" else "a snapshot"
                    self.check_rule(subject + " has the state of its time",
                                    read["result"].get(tree) in (saved[-1:] or [None]) + possible, tree, read)

    def check_quotas(self):
        for project, calls in group_lines(load_lines(self.directory, "fill_quota"), "project").items():
            writes = [call for call in calls if call["operation"] == "write"]
            ends, limit = [write["end"] for write in writes], QUOTAS.get(project)
            for index, write in enumerate(writes):
                if write["error"] == "EDQUOT":
                    self.check_rule("EDQUOT only above the limit", write["usage"] > limit, write)
                    continue
                self.check_error(write)
                period = 24 if self.list_faults(write["start"] - 12, write["end"]) else 3  # 12 s for two leaders.
                earlier_index = bisect.bisect(ends, write["start"] - period)
                self.check_rule("the overshoot is bounded", write["error"] or write["usage"] < 2 * limit and min(
                    item["usage"] for item in writes[max(earlier_index - 1, 0):index + 1]) <= limit, write)
                key = f"max_overshoot_{project}"
                self.figures[key] = max(self.figures[key], write["usage"] - limit)
            for call in calls:
                if call["operation"] == "usage" and call["error"]:
                    self.check_rule("no unexplained error", self.list_faults(call["start"], call["end"]), call)
                elif call["operation"] == "usage":
                    row = call["result"]["projects"][0]
                    usage = {unit: row["used_" + unit] - row["unlinked_" + unit] for unit in QUOTAS}
                    self.check_rule("the usage is exact", usage == call["expected"], call)

    def check_stalls(self):
        for line in load_lines(self.directory, "[cw]") + load_lines(self.directory, "read_blocks"):
            overlap = sum(min(fault["end"], line["end"]) - max(fault["start"], line["start"])
                          for fault in self.list_faults(line["start"], line["end"]))
            self.check_rule("no stall outlasts its faults", line["end"] - line["start"] - overlap < MAX_STALL_SECONDS,
                            line)
            self.figures["longest_call_seconds"] = max(self.figures["longest_call_seconds"],
                                                       math.ceil(line["end"] - line["start"]))


def check_records(directory):
    """Returns the names of the broken promises."""
    checker = Checker(directory)
    for check in (checker.check_streams, checker.check_blocks, checker.check_names, checker.check_snapshots,
                  checker.check_quotas, checker.check_stalls):
        check()
    reports = [fault for fault in checker.faults if fault["operation"] == "fsck"]
    checker.check_rule("fsck is clean", reports and not reports[0]["error"], reports)
    for promise, check_count in sorted(checker.check_counts.items()):
        violations = checker.violations.get(promise, [])
        print(f"{'FAIL' if violations else 'PASS'} {promise}: {check_count=} violation_count={len(violations)}")
        for evidence in violations[:4]:
            print("    ", json.dumps(evidence)[:1500])
    print(dict(checker.figures))
    return list(checker.violations)


if __name__ == "__main__":
    sys.exit(bool(check_records(sys.argv[1])))
