// `shoal safe-to-stop`.
#include "admin/stop_check.h"
#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "node/stop_reservations.h"
#include "settings/quantity.h"

namespace shoal {
namespace {

struct StopOptions {
  std::vector<std::string> server_names;
  Duration reservation_duration = 5min;
  bool is_dry_run = false;
  bool cancels = false;

  [[nodiscard]] std::set<std::string> get_names() const { return {server_names.begin(), server_names.end()}; }
};

Task<Status> run_cancellation(const AdminContext& context, StopOptions options) {
  SHOAL_CO_TRY(co_await cancel_stop(context.client, options.get_names()));
  if (context.prints_json) {
    print_json({{"cancelled", options.server_names}});
  } else {
    fmt::print("No longer reserved: {}\n", format_short_list(options.server_names));
  }
  co_return {};
}

// Returns the names of the servers that hold no reservation.
Task<Result<std::vector<std::string>>> check_and_reserve(AdminClient& client, const StopOptions& options) {
  if (options.reservation_duration < 1s || options.reservation_duration > kMaxStopReservationDuration) {
    co_return make_error(ErrorCode::kInvalidArgument, "--reserve-for={} is not from 1s to {}",
                         format_duration(options.reservation_duration),
                         format_duration(kMaxStopReservationDuration));
  }
  if (!options.is_dry_run) {
    co_return co_await reserve_stop(client, options.get_names(), options.reservation_duration);
  }
  SHOAL_CO_TRY(co_await check_stop(client, options.get_names()));
  co_return options.server_names;
}

void print_approval(const StopOptions& options, const std::vector<std::string>& unreserved_names) {
  fmt::print("Safe to stop: every replica set and the configuration store keep a majority.\n");
  if (options.is_dry_run) return;
  if (unreserved_names.size() < options.get_names().size()) {
    fmt::print("The stop is reserved until the restart, or for {}.\n",
               format_duration(options.reservation_duration));
  }
  if (unreserved_names.empty()) return;
  fmt::print("Not reserved, because they do not answer: {}\n", format_short_list(unreserved_names));
}

Task<Status> run_stop_check(const AdminContext& context, StopOptions options) {
  const Result<std::vector<std::string>> unreserved = co_await check_and_reserve(context.client, options);
  if (unreserved.code() != ErrorCode::kNotPermitted) SHOAL_CO_TRY(unreserved);
  if (context.prints_json) {
    print_json({{"safe", static_cast<bool>(unreserved)},
                {"reason", unreserved ? "" : unreserved.error().message},
                {"unreserved", unreserved ? *unreserved : options.server_names}});
  } else if (unreserved) {
    print_approval(options, *unreserved);
  }
  co_return to_status(unreserved);
}

}  // namespace

void add_safe_to_stop_command(CLI::App& parent) {
  const auto options = std::make_shared<StopOptions>();
  CLI::App& command =
      add_admin_command(parent, "safe-to-stop",
                        "Check that every replica set keeps its majority without these servers, and "
                        "reserve their stop",
                        {"shoal safe-to-stop --config admin.toml host7 host8 && echo proceed",
                         "shoal safe-to-stop --config admin.toml host7 --dry-run",
                         "shoal safe-to-stop --config admin.toml host7 --cancel"},
                        [options](const AdminContext& context) {
                          return (options->cancels ? run_cancellation : run_stop_check)(context, *options);
                        });
  command
      .add_option("SERVER", options->server_names,
                  "Names of storage servers, or addresses of configuration servers")
      ->required()
      ->default_str("");
  add_duration_option(command, "--reserve-for", options->reservation_duration,
                      "Time for which other checks count these servers as stopped, unless they restart");
  CLI::Option* dry_run = command.add_flag("--dry-run", options->is_dry_run, "Check, and reserve nothing");
  command.add_flag("--cancel", options->cancels, "End the reservations of these servers")->excludes(dry_run);
}

}  // namespace shoal
