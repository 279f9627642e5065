// The faults after which a set needs a revival or a confirmation. The functions advance the simulation.
#pragma once

#include "simulation/test_bed.h"

namespace shoal::simulation {

struct SetLoss {
  enum class Kind : std::uint8_t {
    kLeader,  // The leader survives.
    kStoppedSurvivor,
    kPausedLeader,  // It is resumed, and proposes commands in its old term, before it becomes the survivor.
    kNoSurvivor,
    kReboot,        // Two members are confirmed, and nothing is lost.
    kRestoredDisk,  // Two members with old logs are confirmed.
  };

  static Kind choose_kind(simulator::Random& random);

  // The set continues to serve, and recover_sets loses its changes from here on.
  SetLoss(TestBed& test_bed, SetId lost_set_id, Kind loss_kind);

  SetId set_id;
  Kind kind;
  SlotSet slots;          // Those that the set owned at the construction or owns after the recovery.
  Duration lost_after{};  // In the simulation's time.
  NodeList members;       // The first is the survivor.
  std::optional<simulator::DiskImage> old_image;  // Of the second member.
};

// Fails all these sets at once, revives or confirms them, and waits until the volume is healthy.
void recover_sets(TestBed& test_bed, std::vector<SetLoss>& losses);

}  // namespace shoal::simulation
