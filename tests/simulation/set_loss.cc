#include "simulation/set_loss.h"

#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

using Kind = SetLoss::Kind;

SlotSet fetch_slots(TestBed& test_bed, SetId set_id) {
  const VolumeLayout layout = expect_value(
      test_bed.get_simulation().run_task(test_bed.get_cluster().get_admin().fetch_layout()), "fetch_layout");
  return layout.get_slot_map().group_by_owner(kAllSlots)[set_id];
}

bool is_confirmation(const SetLoss& loss) { return loss.kind >= Kind::kReboot; }

void fail_set(Simulation& simulation, SetLoss& loss) {
  if (loss.kind == Kind::kReboot) loss.lost_after = simulation.now();
  for (Node* node : loss.members) {
    if (is_confirmation(loss)) {
      node->machine.lose_power();
    } else if (node != loss.members.front() || loss.kind == Kind::kNoSurvivor) {
      Cluster::erase_disk(*node);
    }
  }
  if (loss.old_image) loss.members[1]->machine.get_disk_image() = *std::exchange(loss.old_image, {});
  if (loss.kind != Kind::kPausedLeader) return;
  simulation.get_network().reconnect(loss.members.front()->get_address());
  loss.members.front()->machine.get_process().get_loop().resume();
}

void revive_set(TestBed& test_bed, const SetLoss& loss) {
  for (Node* node : loss.members) test_bed.get_cluster().start_node(*node);
  test_bed.get_simulation().run_for(10s);
  pb::ConfigRequest request;
  request.mutable_revive_set()->set_set_id(loss.set_id);
  request.mutable_revive_set()->set_accepts_data_loss(true);
  expect_value(test_bed.get_simulation().run_task(test_bed.get_cluster().get_admin().call(request)),
               "reviving a set");
}

void confirm_set(TestBed& test_bed, const SetLoss& loss) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  for (Node* node : std::span(loss.members).first(2)) cluster.start_node(*node);
  for (int attempt_count = 0; cluster.find_leader(loss.set_id) == nullptr; ++attempt_count) {
    expect_true(attempt_count < 10, "set {} has no leader after its confirmation", loss.set_id);
    simulation.run_for(10s);
    simulation.run_task(cluster.confirm_disks());
    simulation.run_for(3s);
  }
  Cluster::erase_disk(*loss.members.back());
  cluster.start_node(*loss.members.back());
}

}  // namespace

Kind SetLoss::choose_kind(simulator::Random& random) {
  return random.choose_value({Kind::kStoppedSurvivor, Kind::kStoppedSurvivor, Kind::kPausedLeader,
                              Kind::kNoSurvivor, Kind::kReboot, Kind::kRestoredDisk});
}

SetLoss::SetLoss(TestBed& test_bed, SetId lost_set_id, Kind loss_kind)
    : set_id(lost_set_id), kind(loss_kind), slots(fetch_slots(test_bed, set_id)) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  simulation.run_for(1s);  // Every member has every entry.
  members = cluster.list_members(set_id);
  std::iter_swap(members.begin(), std::ranges::find(members, cluster.find_leader(set_id)));
  if (kind != Kind::kNoSurvivor) lost_after = simulation.now();
  if (kind == Kind::kPausedLeader) {
    members[0]->machine.get_process().get_loop().pause();
    simulation.get_network().isolate(members[0]->get_address());
  }
  if (kind == Kind::kStoppedSurvivor || kind == Kind::kRestoredDisk) members[0]->machine.crash();
  if (kind == Kind::kRestoredDisk) {
    members[1]->machine.crash();
    old_image = members[1]->machine.get_disk_image().clone();
    cluster.start_node(*members[1]);
  }
}

void recover_sets(TestBed& test_bed, std::vector<SetLoss>& losses) {
  for (SetLoss& loss : losses) fail_set(test_bed.get_simulation(), loss);
  // The store forgets the marks that would reveal a restored disk.
  for (Node* node : test_bed.get_cluster().list_config_nodes()) {
    node->machine.crash();
    test_bed.get_cluster().start_node(*node);
  }
  // The revived sets wait for the others meanwhile.
  for (const SetLoss& loss : losses) {
    if (is_confirmation(loss)) continue;
    revive_set(test_bed, loss);
    test_bed.get_simulation().run_for(
        test_bed.get_simulation().get_random().choose_value<Duration>({0s, 40s}));
  }
  for (const SetLoss& loss : losses) {
    if (is_confirmation(loss)) confirm_set(test_bed, loss);
  }
  test_bed.get_simulation().run_for(10s);
  test_bed.get_cluster().wait_until_healthy();
  test_bed.wait_for_recovery();
  for (SetLoss& loss : losses) loss.slots.add(fetch_slots(test_bed, loss.set_id));
}

}  // namespace shoal::simulation
