// What `shoal status` says about members without proof of their disks, and about diverged members.
#pragma once

#include <string>
#include <vector>

#include "proto/config.pb.h"
#include "tools/cli/output.h"

namespace shoal {

using MemberStatuses = google::protobuf::RepeatedPtrField<pb::MemberStatus>;

// Returns "diverged", "rolled-back", "unproven" or an empty string.
std::string get_problem_name(const pb::MemberStatus& member);
// Returns an array with the server, the problem and its reason for each member that has one.
Json get_problems_json(const MemberStatuses& members);
// Returns rows of a label and a sentence: the groups that wait and why, and the diverged members.
std::vector<TableRow> describe_member_problems(const pb::ClusterStatus& status);

}  // namespace shoal
