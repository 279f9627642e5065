#include <fmt/ranges.h>

#include "base/common/escape.h"
#include "protocol/inode_number.h"
#include "tools/admin/file_locator.h"
#include "tools/admin/layout_discovery.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

Json describe_set(const VolumeLayout& layout, SetId set_id) {
  Json names = Json::array();
  if (const pb::ReplicaSet* replica_set = layout.find_set(set_id)) {
    for (const pb::ServerEndpoint& server : replica_set->servers()) names.push_back(server.name());
  }
  return {{"set_id", set_id}, {"servers", names}};
}

Json describe_slot(const VolumeLayout& layout, Slot slot) {
  Json description = describe_set(layout, layout.get_slot_map().find_owner(slot).set_id);
  description["slot"] = slot;
  return description;
}

Json describe_location(const std::string& path, const FileLocation& location, const VolumeLayout& layout) {
  const pb::Attributes& attributes = location.attributes;
  Json chunks = Json::array();
  for (const auto& [set_id, count] : location.chunk_counts)
    chunks.emplace_back(describe_set(layout, set_id))["chunk_count"] = count;
  return {{"path", escape_name(path)},
          {"inode_id", encode_inode_number(attributes.inode_id())},
          {"size", attributes.size()},
          {"wide_directory", attributes.directory().spread() == pb::SPREAD_WIDE},
          {"entry", location.entry_slot ? describe_slot(layout, *location.entry_slot) : Json()},
          {"inode", describe_slot(layout, get_slot(attributes.inode_id()))},
          {"later_chunks", chunks}};
}

TableRow make_row(std::string part_name, const Json& part) {
  return {std::move(part_name), part.contains("slot") ? part["slot"].dump() : "-", part["set_id"].dump(),
          fmt::format("{}", fmt::join(part["servers"].get<std::vector<std::string>>(), " "))};
}

void print_location_text(const Json& description) {
  fmt::print("{}: inode {}, {} bytes\n", description["path"].get<std::string>(),
             description["inode_id"].dump(), description["size"].dump());
  std::vector<TableRow> rows{{"PART", "SLOT", "SET", "SERVERS"}};
  if (!description["entry"].is_null()) rows.push_back(make_row("name", description["entry"]));
  rows.push_back(make_row("inode and first chunk", description["inode"]));
  for (const Json& part : description["later_chunks"])
    rows.push_back(make_row(part["chunk_count"].dump() + " later chunks", part));
  print_table(rows);
  if (description["wide_directory"])
    fmt::print("The entries of this directory are spread over all replica sets.\n");
}

Task<Status> show_location(const AdminContext& context, std::string path) {
  SHOAL_CO_ASSIGN(VolumeLayout layout, co_await discover_layout(context.client, context.settings.servers,
                                                                context.request_timeout));
  Router router(context.client.get_transport(), layout, {context.settings.servers, context.request_timeout});
  const Result<FileLocation> location = co_await locate_file(router, path);
  if (std::error_code ignored;
      location.code() == ErrorCode::kNotFound && std::filesystem::exists(path, ignored)) {
    co_return make_error(location.code(),
                         "{}; PATH starts at the root of the volume, so omit the mount point",
                         location.error().to_string());
  }
  SHOAL_CO_TRY(location);
  (context.prints_json ? print_json : print_location_text)(describe_location(path, *location, layout));
  co_return {};
}

}  // namespace

void add_locate_command(CLI::App& parent) {
  const auto path = std::make_shared<std::string>();
  add_admin_command(parent, "locate", "Name the servers that hold a file",
                    {"shoal locate --config admin.toml /runs/42/reads.bam"},
                    [path](const AdminContext& context) { return show_location(context, *path); })
      .add_option("PATH", *path, "Starts with / at the root of the volume, without the mount point")
      ->check(check_volume_path)
      ->required();
}

}  // namespace shoal
