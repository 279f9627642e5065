#include "protocol/short_lease_rules.h"

#include <algorithm>

#include "protocol/file_lock_rules.h"

namespace shoal {
namespace {

void add_key(ShortLeaseKey key, ShortLeaseKeys& keys) {
  if (key != 0 && std::ranges::find(keys, key) == keys.end()) keys.push_back(key);
}

void add_step_keys(const pb::Step& step, ShortLeaseKeys& keys) {
  if (const pb::EntryName* name = find_entry_name(step)) {
    add_key(make_short_lease_key(name->directory_id(), name->name()), keys);
    if (!name->wide()) add_key(name->directory_id(), keys);
    if (step.remove_entry().updates_change_time()) add_key(step.remove_entry().removed_inode_id(), keys);
    return;
  }
  for (const InodeId inode_id :
       {step.remove_directory(), step.add_link(), step.drop_link(), step.set_parent().directory_id()})
    add_key(inode_id, keys);
}

}  // namespace

ShortLeaseKeys list_changed_keys(const pb::SetRequest& request) {
  ShortLeaseKeys keys;
  for (const pb::Step& step : request.execute().steps()) add_step_keys(step, keys);
  if (request.has_prepare()) add_step_keys(request.prepare().step(), keys);
  for (const InodeId inode_id :
       {find_written_inode(request), request.set_attributes().inode_id(),
        request.set_extended_attribute().inode_id(), request.change_page_lease().inode_id()})
    add_key(inode_id, keys);
  return keys;
}

bool is_short_lease_file(const pb::Attributes& attributes) {
  return attributes.link_count() == 1 && !attributes.has_directory() && !attributes.has_stripes() &&
         !attributes.has_writable_pages();
}

const pb::EntryName* find_last_entry_name(const pb::SetRequest& request) {
  const auto& steps = request.execute().steps();
  return steps.empty() ? nullptr : find_entry_name(*steps.rbegin());
}

}  // namespace shoal
