// A wide directory whose home is set 1, and the checks of its modification time.
#pragma once

#include "simulation/test_bed.h"

namespace shoal::simulation {

constexpr SetId kLaggingSetId = 2;
constexpr SetId kLeadingSetId = 3;

class ShareTestBed : public TestBed {
 public:
  // The wall clocks of kLeadingSetId are ahead by `clock_error`. If that is 0, no clock drifts either.
  explicit ShareTestBed(Simulation& simulation, Duration clock_error = 300ms, std::size_t set_count = 3);

  Attributes run_call(Task<Result<Attributes>> call);
  // The result becomes true once `call` has succeeded.
  static std::shared_ptr<bool> start_call(const ClientConnection& connection, Task<Result<Attributes>> call);
  void wait_for_call(const std::shared_ptr<bool>& has_succeeded);
  void isolate_set(SetId set_id);

  Task<Result<Attributes>> create_entry(const ClientConnection& connection, SetId set_id);
  Attributes read_status(const ClientConnection& connection);
  // These compare with the last time that any connection has read with them.
  void expect_later_time(const ClientConnection& connection);
  void expect_same_time(const ClientConnection& connection, int call_count = 1);
  void change_and_check(const ClientConnection& connection, SetId set_id);
  // Returns once `connection` needs no request for the times.
  void acquire_read_lease(const ClientConnection& connection);
  // Makes `writer` the sole writer.
  void acquire_writer_lease();
  SetId choose_set();

  const InodeId directory_id;
  const ClientConnection reader;
  const ClientConnection writer;
  const ClientConnection other_writer;

 private:
  std::int64_t last_time_ = 0;
};

}  // namespace shoal::simulation
