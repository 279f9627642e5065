// `shoal safe-to-stop`.
#include "base/settings/quantity.h"
#include "control/node/stop_reservations.h"
#include "tools/admin/stop_check.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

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

std::vector<std::string> list_servers(const ReservationHolders& holders, ReservationHolder selected_holder) {
  std::vector<std::string> names;
  for (const auto& [name, holder] : holders) {
    if (holder == selected_holder) names.push_back(name);
  }
  return names;
}

// The result of a dry run is empty.
Task<Result<ReservationHolders>> check_and_reserve(AdminClient& client, const StopOptions& options) {
  if (options.reservation_duration < 1s || options.reservation_duration > kMaxStopReservationDuration) {
    co_return make_error(ErrorCode::kInvalidArgument, "--reserve-for={} is not from 1s to {}",
                         format_duration(options.reservation_duration),
                         format_duration(kMaxStopReservationDuration));
  }
  if (!options.is_dry_run) {
    co_return co_await reserve_stop(client, options.get_names(), options.reservation_duration);
  }
  SHOAL_CO_TRY(co_await check_stop(client, options.get_names()));
  co_return ReservationHolders();
}

void print_approval(const StopOptions& options, const ReservationHolders& holders) {
  fmt::print("Safe to stop: every replica set and the configuration store keep a majority.\n");
  const std::string duration = format_duration(options.reservation_duration);
  if (!list_servers(holders, ReservationHolder::kServer).empty())
    fmt::print("The stop is reserved until the restart, or for {}.\n", duration);
  if (const auto names = list_servers(holders, ReservationHolder::kPeers); !names.empty()) {
    fmt::print("Reserved for {} or until --cancel, because they are down, stopping or already reserved: {}\n",
               duration, format_short_list(names));
  }
  if (const auto names = list_servers(holders, ReservationHolder::kNone); !names.empty())
    fmt::print("Not reserved, because they do not answer: {}\n", format_short_list(names));
}

Task<Status> run_stop_check(const AdminContext& context, StopOptions options) {
  const Result<ReservationHolders> result = co_await check_and_reserve(context.client, options);
  if (result.code() != ErrorCode::kNotPermitted) SHOAL_CO_TRY(result);
  const ReservationHolders holders = result ? *result : ReservationHolders();
  if (context.prints_json) {
    print_json({{"safe", static_cast<bool>(result)},
                {"reason", result ? "" : result.error().message},
                {"reserved_until_cancel", list_servers(holders, ReservationHolder::kPeers)},
                {"unreserved",
                 holders.empty() ? options.server_names : list_servers(holders, ReservationHolder::kNone)}});
  } else if (result) {
    print_approval(options, holders);
  }
  co_return to_status(result);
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
