#include "client/attribute_conversion.h"

#include "client/data/file_holes.h"
#include "protocol/inode_version.h"
#include "protocol/stripes.h"

namespace shoal {

Attributes to_attributes(const pb::Attributes& attributes) {
  Attributes result{
      .inode_id = attributes.inode_id(),
      .mode = attributes.mode(),
      .uid = attributes.uid(),
      .gid = attributes.gid(),
      .link_count = attributes.link_count(),
      .size = attributes.size(),
      .hole_size = may_report_holes(attributes) ? attributes.size() - get_stored_size(attributes) : 0,
      .access_time = attributes.access_time(),
      .modification_time = attributes.modification_time(),
      .change_time = attributes.change_time(),
      .device = attributes.device(),
      .project_id = attributes.project_id(),
      .parent_id = attributes.directory().parent_id(),
      .access_acl = attributes.access_acl(),
      .default_acl = attributes.default_acl()};
  result.version = get_inode_version(attributes);
  result.write_time = get_write_time(attributes);
  result.has_open_writes = attributes.stripes().has_open_writes();
  result.has_writable_pages = attributes.has_writable_pages();
  result.is_incomplete = attributes.open_tail().is_abandoned();
  if (attributes.directory().has_subdirectory_count())
    result.subdirectory_count = attributes.directory().subdirectory_count();
  result.is_wide = attributes.directory().spread() == pb::SPREAD_WIDE;
  return result;
}

}  // namespace shoal
