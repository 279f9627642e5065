#include "test_set/request_sequence.h"

#include <sys/stat.h>

#include <set>

#include "server/service/operation.h"
#include "state/namespace/records.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

using google::protobuf::FieldDescriptor;

constexpr std::array<std::uint64_t, 10> kBoundaryValues{
    kSlotCount - 1,   kSlotCount,   kChunkSize - 1,         kChunkSize, UINT32_MAX,
    kMaxFileSize - 1, kMaxFileSize, std::uint64_t{1} << 62, INT64_MAX,  UINT64_MAX};
constexpr std::array<std::uint64_t, 4> kModes{S_IFREG, S_IFREG, S_IFDIR, S_IFIFO};
// Steps are the requests whose combinations matter most.
constexpr std::array kFrequentOperations{pb::SetRequest::kExecute, pb::SetRequest::kPrepare,
                                         pb::SetRequest::kResolve};

// Fields take their values from small pools, so that requests refer to each other's inodes, names and
// transactions. It uses reflection, and so covers new operations and fields too.
class RequestSequence {
 public:
  explicit RequestSequence(std::string_view input) : input_(input) {}

  std::size_t run() {
    inode_ids_.push_back(set_.create_file("a", "content"));
    std::size_t mutation_count = 0;
    while (!input_.empty()) {
      if (choose_index(8) == 7) {
        run_background_work();
      } else if (send_request()) {
        ++mutation_count;
      }
    }
    check_blobs();
    return mutation_count;
  }

 private:
  // Consumes one byte. Returns 0 at the end of the input.
  std::size_t choose_index(std::size_t count) {
    if (input_.empty()) return 0;
    const auto byte = static_cast<std::uint8_t>(input_.front());
    input_.remove_prefix(1);
    return byte % count;
  }
  bool choose_bool() { return choose_index(2) == 1; }
  auto choose_element(const auto& values) { return values[choose_index(values.size())]; }

  std::uint64_t choose_integer(const std::string& name) {
    if (choose_index(32) == 31) return choose_element(kBoundaryValues);
    if (name == "mode" || name == "file_type") return choose_element(kModes);
    if (name.ends_with("session_id") || name.ends_with("slot") || name.ends_with("slots")) return 0;
    const bool is_inode_id = name.find("inode") != std::string::npos ||
                             name.find("directory") != std::string::npos || name.ends_with("_link") ||
                             name.find("parent") != std::string::npos;
    if (name == "removed_inode_id" || name == "replaced_inode_id") {
      if (choose_bool()) return 0;
    }
    return is_inode_id ? choose_element(inode_ids_) : choose_index(4);
  }

  void fill_field(google::protobuf::Message& message, const FieldDescriptor* field) {
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    using Reflection = google::protobuf::Reflection;
    const auto store = [&](auto add, auto set, auto value) {
      (reflection.*(field->is_repeated() ? add : set))(&message, field, std::move(value));
    };
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return fill_message(field->is_repeated() ? *reflection.AddMessage(&message, field)
                                                 : *reflection.MutableMessage(&message, field));
      case FieldDescriptor::CPPTYPE_STRING:
        if (field->name() == "symlink_target") return;
        return store(&Reflection::AddString, &Reflection::SetString, std::string(1, "abc"[choose_index(3)]));
      case FieldDescriptor::CPPTYPE_BOOL:
        return store(&Reflection::AddBool, &Reflection::SetBool, choose_index(4) == 3);
      case FieldDescriptor::CPPTYPE_ENUM:
        return store(&Reflection::AddEnumValue, &Reflection::SetEnumValue, choose_index(4));
      case FieldDescriptor::CPPTYPE_INT32:
        return store(&Reflection::AddInt32, &Reflection::SetInt32, choose_integer(field->name()));
      case FieldDescriptor::CPPTYPE_UINT32:
        return store(&Reflection::AddUInt32, &Reflection::SetUInt32, choose_integer(field->name()));
      case FieldDescriptor::CPPTYPE_UINT64:
        return store(&Reflection::AddUInt64, &Reflection::SetUInt64, choose_integer(field->name()));
      default:
        return store(&Reflection::AddInt64, &Reflection::SetInt64, choose_integer(field->name()));
    }
  }

  void fill_message(google::protobuf::Message& message) {
    const google::protobuf::Descriptor& type = *message.GetDescriptor();
    if (!enclosing_types_.insert(&type).second) return;  // A recursive type stays empty.
    for (int index = 0; index < type.field_count(); ++index) {
      const FieldDescriptor* field = type.field(index);
      if (field->real_containing_oneof() != nullptr || choose_index(16) == 15) continue;
      if (field->has_optional_keyword() && choose_bool()) continue;
      fill_field(message, field);
      if (field->is_repeated() && choose_index(4) == 3) fill_field(message, field);
    }
    if (type.real_oneof_decl_count() != 0) fill_field(message, choose_field(*type.oneof_decl(0)));
    enclosing_types_.erase(&type);
  }

  const FieldDescriptor* choose_field(const google::protobuf::OneofDescriptor& oneof) {
    return oneof.field(static_cast<int>(choose_index(oneof.field_count())));
  }

  // Returns true for a mutation that succeeded.
  bool send_request() {
    pb::SetRequest request;
    const google::protobuf::Descriptor& type = *pb::SetRequest::descriptor();
    fill_field(request, choose_bool() ? type.FindFieldByNumber(choose_element(kFrequentOperations))
                                      : choose_field(*type.FindOneofByName("operation")));
    // The operations of other roles are all refused alike, and must not crowd out the rest.
    if (!find_operation(request)->roles.contains(Role::kClient))
      fill_field(request, choose_field(*type.FindOneofByName("operation")));
    if (request.has_execute() && choose_bool()) request.mutable_execute()->clear_transaction();
    const Operation& operation = *find_operation(request);
    if (operation.slot_scope == SlotScope::kSlotList || operation.slot_scope == SlotScope::kSlotOrSlotList) {
      *request.mutable_slots() = kAllSlots.to_slot_list();
    }
    request.set_clock(choose_integer("clock"));
    request.set_session_id(choose_index(3));
    if (choose_index(8) == 7) fill_message(*request.mutable_watch_interest());
    std::vector<Bytes> payloads;
    if (choose_index(4) == 3) payloads.emplace_back(std::string(choose_index(8), 'x'));
    const SetReply reply = set_.call(request, std::move(payloads));
    const InodeId inode_id = reply.response.outcome().attributes().inode_id();
    if (std::ranges::count(inode_ids_, inode_id) == 0) inode_ids_.push_back(inode_id);
    return reply.get_status() && operation.needs_retry_id;
  }

  void run_background_work() {
    const InodeId inode_id = choose_element(inode_ids_);
    pb::SetCommand command;
    switch (choose_index(7)) {
      case 0:
        return set_.collect_orphans();
      case 1:
        return set_.reload();
      case 2:
        command.set_begin_widening(inode_id);
        break;
      case 3:
        choose_bool() ? command.set_finish_widening(inode_id) : command.set_abort_widening(inode_id);
        command.set_widening_attempt_index(choose_index(3));
        command.set_removes_one_page(true);
        break;
      case 4:
        fill_message(*command.mutable_finish_truncation());
        break;
      case 5:
        command.mutable_expire_file_locks()->set_deadline(UINT64_MAX);
        for (const std::string& key : set_.list_keys(Table::kFileLocks)) {
          command.mutable_expire_file_locks()->add_keys(key);
        }
        break;
      default:
        set_.get_state().store.put(make_key(Table::kAttachment, inode_id), encode_integer(UINT64_MAX));
        return;
    }
    command.set_version(kCommandVersion);
    set_.apply(std::move(command));
  }

  void check_blobs() const {
    std::set<std::string> referenced_keys;
    for (const auto& [key, value] : set_.get_store().get_records()) {
      pb::Chunk chunk;
      if (get_table(key) == Table::kInode) chunk = parse_record<pb::Inode>(value).first_chunk();
      if (get_table(key) == Table::kChunk) chunk = parse_record<pb::Chunk>(value);
      for (const pb::Extent& extent : chunk.extents()) {
        referenced_keys.insert(make_blob_key(*find_record_slot(key, value), extent.blob_id()));
      }
    }
    SHOAL_CHECK(std::ranges::equal(referenced_keys, set_.list_keys(Table::kBlob)));
  }

  std::string_view input_;
  std::set<const google::protobuf::Descriptor*> enclosing_types_;
  TestSet set_;
  std::vector<InodeId> inode_ids_{kRootInodeId, 0, 999};
};

}  // namespace

std::size_t run_request_sequence(std::string_view input) { return RequestSequence(input).run(); }

}  // namespace shoal
