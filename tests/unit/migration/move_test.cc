#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "state/migration/export_batch.h"
#include "state/migration/scan_budget.h"
#include "state/migration/slot_scan.h"
#include "state/namespace/retry_records.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

constexpr std::string_view kMove =
    "move { epoch: 2 slots { bounds: [0, 100] } source_set_id: 1 destination { id: 2 } }";

// Moves the root directory's slot from set 1 to set 2, one record at a time.
struct TestMove {
  struct Import {
    pb::SetRequest request;
    std::vector<Bytes> payloads;
  };

  static void begin_on(TestSet& set) {
    SHOAL_CHECK(
        set.call(parse_request(fmt::format("run_move {{ {} }}", kMove)), {}, Role::kServer).get_status());
  }
  void begin() { begin_on(source); }

  void advance(pb::MovePhase phase) {
    source.apply(
        parse_command(fmt::format("advance_move {{ epoch: 2 phase: {} }}", pb::MovePhase_Name(phase))));
  }

  void extend_checksum() { source.apply(parse_command("advance_move { epoch: 2 extends_checksum: true }")); }

  void send_import(const Import& import) {
    const SetReply reply = destination.call(import.request, import.payloads, Role::kServer);
    status = reply.response.move_status();
    if (reply.get_status().code() == ErrorCode::kCorruption) ++mismatch_count;
    SHOAL_CHECK(mismatch_count <= 1, "a repeated copy has failed its verification too");
  }

  Import build_import(TestSet& set, ScanHistory& set_history) {
    if (budget) {
      const SlotSet slots(set.get_moves().get_outgoing()->move().slots());
      SHOAL_CHECK(budget->update(set.get_state(), slots, status.progress().scan_cursor(), set_history));
    }
    ExportBatch output =
        *build_export_batch(set.get_state(), set.get_moves(), set_history, status.progress(), 1,
                            budget ? budget->get_max_exempt_count(set.get_moves().get_last_change_id()) : 0);
    if (budget) budget->record_batch(set.get_state().store, output);
    output.batch.mutable_next()->set_batch_id(++batch_count);
    set_history.begin_batch(output.batch, set.get_moves().get_last_change_id());
    Import import{.payloads = *set.get_state().store.read_blobs(std::move(output.blobs)).await_resume()};
    *import.request.mutable_import_batch() = std::move(output.batch);
    return import;
  }

  void send_next_batch() {
    send_import(imports.emplace_back(build_import(source, history)));
    history.finish_batch(status.progress());
  }

  // The source does not see the reply.
  void send_batch_of_former_leader(TestSet& former_leader) {
    ScanHistory former_history;
    const Import import = build_import(former_leader, former_history);
    destination.call(import.request, import.payloads, Role::kServer);
  }

  void finish() {
    advance(pb::MOVE_PHASE_HANDED_OFF);
    while (!status.transferred()) send_next_batch();
    while (source.get_moves().get_outgoing()) advance(pb::MOVE_PHASE_TRANSFERRED);
  }

  TestSet source{1};
  TestSet destination{2};
  pb::MoveStatus status;
  std::vector<Import> imports;
  ScanHistory history;
  std::optional<ScanBudget> budget;  // Present under a rate limit.
  std::uint64_t batch_count = 0;
  int mismatch_count = 0;
};

TEST(Move, RequestThatRanAtTheSourceDoesNotRunAtADestinationThatKnowsAnEarlierOneOfItsChannel) {
  TestMove move;
  pb::SetRequest request = parse_request("retry_id { session_id: 7 sequence: 1 }");
  int run_count = 0;
  const auto run = [&](TestSet& set, std::uint64_t sequence) {
    request.mutable_retry_id()->set_sequence(sequence);
    pb::Outcome outcome;
    EXPECT_TRUE(run_once(set.get_state(), request, outcome, [&] {
      ++run_count;
      return Status();
    }));
  };
  run(move.destination, 1);
  run(move.source, 2);
  move.begin();
  move.finish();
  run(move.destination, 2);
  EXPECT_EQ(run_count, 2);
  run(move.destination, 3);
  EXPECT_EQ(run_count, 3);
}

TEST(Move, ImportedIdCounterGivesARevivalNoSecondNumber) {
  TestMove move;
  const pb::SetCommand revival = parse_command("revival_count: 1 raise_clock {}");
  move.source.apply(revival);
  move.begin();
  move.finish();
  move.destination.apply(revival);
  EXPECT_EQ(move.destination.get_state().get_counters().revival_count(), 1);
}

TEST(Move, DestinationKeepsTheLatestRevivalTimeOfIndirectSources) {
  for (const Timestamp known_time : {0U, 100U, 300U}) {
    TestMove move;
    pb::SetCounters counters;
    counters.set_revived_at(200);
    move.source.get_state().raise_counters(counters);
    counters.set_revived_at(known_time);
    move.destination.get_state().raise_counters(counters);
    move.begin();
    move.finish();
    const pb::SetCounters& actual = move.destination.get_state().get_counters();
    EXPECT_EQ(actual.source_revived_at(), std::max<Timestamp>(known_time, 200));
    EXPECT_EQ(actual.revived_at(), 0);
  }
}

TEST(Move, DestinationKeepsTheClocksThatTheSourceHasWitnessed) {
  TestMove move;
  move.source.apply(parse_command("raise_clock {}"));
  const Timestamp clock = move.source.get_state().get_clock();
  move.source.get_state().witnessed_clocks.raise_clock(3, clock);
  move.begin();
  move.finish();
  const auto clocks = move.destination.get_state().witnessed_clocks.list_clocks();
  ASSERT_EQ(clocks.size(), 1);
  EXPECT_EQ(clocks[0].set_id(), 3);
  EXPECT_EQ(clocks[0].clock(), clock);
}

TEST(Move, DestinationDiscardsWhatARevivedSourceHasLost) {
  TestMove move;
  TestSet lost_history(1);
  for (int index = 0; index < 600; ++index) lost_history.create_file(std::to_string(index), "lost");
  TestMove::begin_on(lost_history);
  ScanHistory lost_scan;
  while (!move.status.progress().scan_finished())
    move.send_import(move.imports.emplace_back(move.build_import(lost_history, lost_scan)));

  move.source.apply(parse_command("revival_version: 3 raise_clock {}"));
  move.begin();
  move.status.Clear();
  move.send_next_batch();
  EXPECT_TRUE(move.status.progress().has_discard_cursor());
  while (!move.status.progress().scan_finished()) {
    move.send_import(move.imports.front());
    move.send_next_batch();
  }
  move.finish();
  int record_count = 0;
  const auto count_record = [&](std::string_view key, std::string_view /*value*/) {
    record_count += get_table(key) == Table::kRetry ? 0 : 1;
    return true;
  };
  ASSERT_TRUE(scan_slots(move.destination.get_state().store, kAllSlots, "", SIZE_MAX, count_record));
  EXPECT_EQ(record_count, 1);  // The root directory.
}

TEST(Move, ChecksumFollowsChangesOnBothSidesOfItsCursor) {
  TestMove move;
  std::vector<InodeId> inode_ids(1000);
  for (std::size_t index = 0; index < inode_ids.size(); ++index)
    inode_ids[index] = move.source.create_file(std::to_string(index), "old");
  move.begin();
  for (const bool is_complete : {false, true}) {
    move.extend_checksum();
    ASSERT_EQ(move.source.get_moves().get_checksum()->is_complete(), is_complete);
    while (!move.status.progress().scan_finished()) move.send_next_batch();
    for (int index = 0; index < 10; ++index) {
      move.source.write_first_chunk(inode_ids[index], 0, "replaced");
      move.source.create_file(fmt::format("{}{}", is_complete, index), "new");
    }
  }
  move.finish();
  EXPECT_TRUE(move.imports.back().request.import_batch().has_expected_checksum());
  EXPECT_EQ(move.mismatch_count, 0);
}

TEST(Move, IncompleteCopyIsRepeatedAfterTheHandoff) {
  TestMove move;
  const InodeId inode_id = move.source.create_file("file", "content");
  move.begin();
  move.extend_checksum();
  TestMove::Import import = move.build_import(move.source, move.history);
  import.request.mutable_import_batch()->clear_records();
  import.payloads.clear();
  move.send_import(import);
  move.finish();
  EXPECT_EQ(move.mismatch_count, 1);
  EXPECT_EQ(move.destination.read_first_chunk(inode_id), "content");
}

TEST(Move, RetryRecordArrivesAlthoughTheScanOfTheExportOmitsIt) {
  TestMove move;
  const pb::SetRequest request = parse_request("retry_id { session_id: 7 sequence: 1 }");
  pb::Outcome outcome;
  ASSERT_TRUE(run_once(move.source.get_state(), request, outcome, [] { return Status(); }));
  move.begin();
  move.extend_checksum();
  move.source.get_store().set_scanned_value(make_retry_key(7, 0), std::nullopt);
  move.finish();
  EXPECT_TRUE(*has_run(move.destination.get_state(), request));
}

TEST(Move, GapInTheChangeLogFailsTheExport) {
  TestMove move;
  move.begin();
  while (!move.status.progress().scan_finished()) move.send_next_batch();
  move.source.create_file("file", "content");
  move.source.get_state().store.remove(make_key(Table::kChangeLog, std::uint64_t{1}));
  EXPECT_EQ(build_export_batch(move.source.get_state(), move.source.get_moves(), move.history,
                               move.status.progress(), 1)
                .code(),
            ErrorCode::kCorruption);
}

TEST(Move, CancellationKeepsTheSlotsAndDiscardsTheCopyDespiteRepeatedBatches) {
  TestMove move;
  const std::string key = make_inode_key(move.source.create_file("first", "initial"));
  move.begin();
  while (!move.status.progress().scan_finished()) move.send_next_batch();
  ASSERT_TRUE(move.destination.get_state().store.get(key)->has_value());
  move.source.create_file("second", "logged");
  move.advance(pb::MOVE_PHASE_CANCELLED);
  move.advance(pb::MOVE_PHASE_HANDED_OFF);
  while (move.source.get_moves().get_outgoing()) move.advance(pb::MOVE_PHASE_CANCELLED);
  EXPECT_TRUE(move.source.get_state().owns(0));
  EXPECT_TRUE(move.source.get_state().store.get(key)->has_value());
  EXPECT_EQ(move.source.get_moves().get_last_change_id(), 0U);

  TestMove::Import order{.request = parse_request(fmt::format("import_batch {{ {} }}", kMove))};
  order.request.mutable_import_batch()->mutable_move()->mutable_cancellation()->set_version(3);
  while (!move.status.is_cancelled()) move.send_import(order);
  for (const TestMove::Import& import : move.imports) move.send_import(import);
  EXPECT_FALSE(move.destination.get_state().store.get(key)->has_value());
  EXPECT_EQ(
      move.source.call(parse_request(fmt::format("run_move {{ {} }}", kMove)), {}, Role::kServer).get_code(),
      ErrorCode::kConflict);
}

TEST(Move, HandoffNeedsABoundedBacklogAndCannotBeCancelled) {
  TestMove move;
  move.begin();
  move.source.create_file("file", std::string(10000, 'x'));
  move.source.apply(
      parse_command("advance_move { epoch: 2 phase: MOVE_PHASE_HANDED_OFF max_backlog_bytes: 9000 }"));
  EXPECT_TRUE(move.source.get_state().owns(0));
  move.source.apply(
      parse_command("advance_move { epoch: 2 phase: MOVE_PHASE_HANDED_OFF max_backlog_bytes: 20000 }"));
  EXPECT_FALSE(move.source.get_state().owns(0));
  move.advance(pb::MOVE_PHASE_CANCELLED);
  EXPECT_EQ(move.source.get_moves().get_outgoing().value_or(pb::OutgoingMove()).phase(),
            pb::MOVE_PHASE_HANDED_OFF);
}

TEST(Move, DestinationGetsEveryWriteDespiteRestartsAndRepeatedBatches) {
  EXPECT_TRUE(rc::check([] {
    TestMove move;
    std::map<InodeId, std::string> expected{{move.source.create_file("first", "initial"), "initial"}};
    move.begin();
    move.send_next_batch();
    for (int index = 0; index < 40; ++index) {
      const std::string content = fmt::format("data-{:02}", index);
      const int operation = *rc::gen::element(0, 1, 2, 3, 4, 4, 4);
      if (operation == 0) {
        expected[move.source.create_file(content, content)] = content;
      } else if (operation == 1) {
        const InodeId inode_id = (*rc::gen::elementOf(expected)).first;
        move.source.write_first_chunk(inode_id, 0, expected[inode_id] = content);
      } else if (operation == 2) {
        move.source.reload();
        move.destination.reload();
      } else if (operation == 3) {
        move.send_import(move.imports[*rc::gen::inRange<std::size_t>(0, move.imports.size())]);
      } else {
        move.send_next_batch();
      }
    }
    move.finish();
    for (const auto& [inode_id, content] : expected)
      RC_ASSERT(move.destination.read_first_chunk(inode_id) == content);
    RC_ASSERT(move.destination.list_keys(Table::kBlob).size() == expected.size());
    for (const Table table : {Table::kBlob, Table::kInode, Table::kNarrowEntry}) {
      RC_ASSERT(move.source.list_keys(table).empty());
    }
  }));
}

TEST(Move, ContentThatIsWrittenAheadOfTheScanIsSentOnce) {
  TestMove move;
  move.source.create_file("first", "before the move");
  move.begin();
  move.send_next_batch();
  const InodeId inode_id = move.source.create_file("second", "ahead of the scan");
  move.finish();
  EXPECT_EQ(move.destination.read_first_chunk(inode_id), "ahead of the scan");
  std::size_t payload_count = 0;
  for (const TestMove::Import& import : move.imports) payload_count += import.payloads.size();
  EXPECT_EQ(payload_count, 2);
}

TEST(Move, LimitedScanEndsAlthoughEachBatchIsFollowedByNewBlobsAndInodes) {
  TestMove move;
  move.budget.emplace();
  const InodeId inode_id = move.source.create_file("file", "initial");
  move.begin();
  for (int index = 0; index < 20; ++index) {
    move.send_next_batch();
    move.source.write_first_chunk(inode_id, 0, fmt::format("write{:02}", index));
    for (const char* prefix : {"a", "b"}) move.source.create_file(prefix + std::to_string(index), "new");
  }
  EXPECT_TRUE(move.status.progress().scan_finished());
  move.budget.reset();
  move.finish();
  EXPECT_EQ(move.destination.read_first_chunk(inode_id), "write19");
  EXPECT_EQ(move.destination.list_keys(Table::kBlob).size(), 41);
  EXPECT_EQ(move.mismatch_count, 0);
}

TEST(Move, OutdatedValuesFromAFormerLeaderAreOverwritten) {
  EXPECT_TRUE(rc::check([] {
    TestMove move;
    TestSet former_leader{1};
    InodeId inode_id = 0;
    for (TestSet* set : {&move.source, &former_leader}) {
      inode_id = set->create_file("file", "initial");
      TestMove::begin_on(*set);
      set->write_first_chunk(inode_id, 0, "earlier");
    }
    move.source.write_first_chunk(inode_id, 0, "current");
    const int first_index = *rc::gen::resize(100, rc::gen::inRange(0, 8));
    for (int index = 0; index < 16; ++index) {
      if (index >= first_index && *rc::gen::arbitrary<bool>())
        move.send_batch_of_former_leader(former_leader);
      move.send_next_batch();
    }
    move.finish();
    RC_ASSERT(move.destination.read_first_chunk(inode_id) == "current");
    RC_ASSERT(move.destination.list_keys(Table::kBlob).size() == 1U);
  }));
}

TEST(Move, SlotHasNoOwnerBetweenTheHandoffAndTheLastBatch) {
  TestMove move;
  move.begin();
  move.advance(pb::MOVE_PHASE_HANDED_OFF);
  EXPECT_EQ(move.source.call("get_attributes: 1").get_code(), ErrorCode::kStaleLayout);
  EXPECT_EQ(move.destination.call("get_attributes: 1").get_code(), ErrorCode::kStaleLayout);
  move.finish();
  EXPECT_EQ(move.destination.call("slot_epoch: 1 get_attributes: 1").get_code(), ErrorCode::kStaleLayout);
  EXPECT_EQ(move.destination.call("slot_epoch: 2 get_attributes: 1").get_code(), ErrorCode::kOk);
}

TEST(Move, LateBatchesChangeNothingAndIdsAreNotReused) {
  TestMove move;
  const InodeId inode_id = move.source.create_file("file", "old");
  move.begin();
  move.finish();
  // Sequence 1 of this channel has moved with the slot, so the first request is taken for its repetition.
  EXPECT_EQ(move.destination.create_file("file"), inode_id);
  move.destination.write_first_chunk(inode_id, 0, "new");
  for (const TestMove::Import& import : move.imports) move.send_import(import);
  EXPECT_EQ(move.destination.read_first_chunk(inode_id), "new");
  EXPECT_GT(move.destination.create_file("other"), inode_id);
}

// Some replicas have applied such an entry before the upgrade, and the change log is replicated state.
TEST(Move, WideningOfDiskFormat2LogsTheSameChangesAsBeforeTheUpgrade) {
  TestMove move;
  move.source.create_file("file");
  const std::vector<std::string> expected_keys{make_key(Table::kWidening, kRootInodeId),
                                               move.source.list_keys(Table::kNarrowEntry).at(0),
                                               make_inode_key(kRootInodeId)};
  move.source.apply(parse_command("begin_widening: 1"));
  move.begin();
  move.source.apply(parse_command("finish_widening: 1"));
  std::vector<std::string> changed_keys;
  for (std::uint64_t change_id = 1; change_id <= move.source.get_moves().get_last_change_id(); ++change_id)
    changed_keys.push_back(move.source.get_store().get_records().at(make_key(Table::kChangeLog, change_id)));
  EXPECT_EQ(changed_keys, expected_keys);
}

TEST(Move, PurgeOfDiskFormat2StopsAtNoLaterTable) {
  // A purge visits 2,048 keys, and seeks after 16 consecutive keys of slots that stay.
  constexpr Slot kStayingSlotCount = 128;
  constexpr std::uint8_t kKeysPerSlot = 16;
  TestMove move;
  pb::SetRequest request = parse_request(fmt::format("run_move {{ {} }}", kMove));
  SlotSet moved_slots;
  for (Slot index = 1; index < kStayingSlotCount; ++index) moved_slots.add(2 * index - 1);
  *request.mutable_run_move()->mutable_move()->mutable_slots() = moved_slots.to_slot_list();
  ASSERT_TRUE(move.source.call(request, {}, Role::kServer).get_status());
  move.advance(pb::MOVE_PHASE_HANDED_OFF);
  move.advance(pb::MOVE_PHASE_TRANSFERRED);
  for (Slot index = 0; index < kStayingSlotCount; ++index) {
    for (std::uint8_t key_index = 0; key_index < kKeysPerSlot; ++key_index)
      move.source.get_state().store.put(make_key(Table::kLeaseMark, to_key_field(2 * index), key_index), "");
  }
  move.advance(pb::MOVE_PHASE_TRANSFERRED);
  EXPECT_EQ(move.source.get_moves().get_outgoing().value().purge_cursor(), make_key(Table::kNarrowEntry));
}

}  // namespace
}  // namespace shoal
