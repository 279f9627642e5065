#include "simulation/snapshot_workload.h"

#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

constexpr std::uint64_t kCellSize = 64;
constexpr std::uint64_t kChunkCount = 3;
constexpr int kMaxDepth = 2;

std::string describe_inode(std::uint32_t mode, std::uint32_t link_count, std::uint64_t size,
                           const std::map<std::uint64_t, char>& cells) {
  std::string text = fmt::format("{:o} links={} size={}", mode, link_count, size);
  for (const auto& [offset, value] : cells) text += fmt::format(" {}:{}", offset, value);
  return text;
}

Task<Result<std::string>> describe_snapshot_file(const SnapshotReader& reader, const SnapshotInode& file) {
  std::map<std::uint64_t, char> cells;
  for (ChunkIndex index = 0; get_chunk_start(index) < file.attributes.size; ++index) {
    SHOAL_CO_ASSIGN(const SnapshotChunk chunk,
                    co_await reader.read_chunk(file, get_chunk_range(index, 0, file.attributes.size)));
    for (const Interval& range : chunk.data_ranges.get_intervals()) {
      for (std::uint64_t offset = range.begin; offset < range.end; offset += kCellSize) {
        const std::string_view cell = chunk.content.view().substr(offset, kCellSize);
        const char value = cell == std::string(kCellSize, cell.front()) ? cell.front() : '?';
        if (value != '\0') cells[get_chunk_start(index) + offset] = value;
      }
    }
  }
  co_return describe_inode(file.attributes.mode, file.attributes.link_count, file.attributes.size, cells);
}

Task<Result<std::string>> describe_snapshot_inode(const SnapshotReader& reader, SnapshotInode inode) {
  if (!S_ISDIR(inode.attributes.mode)) co_return co_await describe_snapshot_file(reader, inode);
  std::multimap<std::string, InodeId> entries;
  for (const auto stream = reader.open_directory(inode.attributes);;) {
    SHOAL_CO_ASSIGN(const std::vector<DirectoryEntry> page, co_await stream->read_page());
    if (page.empty()) break;
    for (const DirectoryEntry& entry : page) entries.emplace(entry.name, entry.inode_id);
  }
  std::string text;
  for (const auto& [name, inode_id] : entries) {
    SHOAL_CO_ASSIGN(SnapshotInode child, co_await reader.look_up(inode.attributes, name));
    if (child.attributes.inode_id != inode_id)
      co_return Error{ErrorCode::kIo, "a lookup contradicts the listing"};
    SHOAL_CO_ASSIGN(const std::string description,
                    co_await describe_snapshot_inode(reader, std::move(child)));
    text += fmt::format("{}({})", name, description);
  }
  co_return text;
}

}  // namespace

Task<Result<std::string>> describe_snapshot_tree(const SnapshotReader& reader, InodeId root_id) {
  SHOAL_CO_ASSIGN(SnapshotInode root, co_await reader.get_inode(root_id));
  co_return co_await describe_snapshot_inode(reader, std::move(root));
}

TreeWriter::TreeWriter(Client& client, simulator::Random& random, InodeId root_id, Mix mix)
    : client_(client), random_(random), mix_(mix), root_{.inode_id = root_id, .mode = S_IFDIR} {
  descriptions_.push_back(describe_node(root_));
}

std::shared_ptr<TreeWriter::Node> TreeWriter::Name::find_node() const {
  const auto child = directory->children.find(name);
  return child == directory->children.end() ? nullptr : child->second;
}

std::string TreeWriter::describe_node(const Node& node) {
  if (!S_ISDIR(node.mode)) return describe_inode(node.mode, node.link_count, node.size, node.cells);
  std::string text;
  for (const auto& [name, child] : node.children) text += fmt::format("{}({})", name, describe_node(*child));
  return text;
}

TreeWriter::Name TreeWriter::choose_name() {
  if (mix_ == Mix::kContent || mix_ == Mix::kOneInode)
    return {&root_, fmt::format("f{}", random_.generate_below(mix_ == Mix::kContent ? 4 : 1))};
  for (Name name{.directory = &root_};; name = {name.find_node().get(), {}, name.depth + 1}) {
    const bool is_directory = name.depth < kMaxDepth && random_.generate_bool(0.5);
    name.name = is_directory ? fmt::format("d{}", random_.generate_below(2))
                             : fmt::format("f{}", random_.generate_below(5));
    if (!is_directory || !name.find_node() || random_.generate_bool(0.2)) return name;
  }
}

template <typename T>
Task<T> TreeWriter::run_change(Task<Result<T>> call) {
  descriptions_.push_back(describe_node(root_));
  T value = expect_value(co_await call, "a change of the tree");
  ++finished_count_;
  co_return value;
}

Task<> TreeWriter::make_random_change() {
  const Name name = choose_name();
  const std::shared_ptr<Node> node = name.find_node();
  if (!node) co_return co_await create_node(name);
  if (S_ISDIR(node->mode) || mix_ == Mix::kNames || (mix_ == Mix::kAll && random_.generate_bool()))
    co_return co_await change_name(name, node);
  co_await change_content(*node);
}

Task<> TreeWriter::create_node(Name name) {
  const auto node = name.directory->children[name.name] = std::make_shared<Node>();
  NewFile file{.mode = node->mode = (name.name.starts_with('d') ? S_IFDIR : S_IFREG) | 0700U};
  if (S_ISREG(file.mode)) file.content = fill_cells(*node, 0, random_.generate_below(4));
  node->inode_id = (co_await run_change(client_.create(name.get_location(), std::move(file)))).inode_id;
}

Task<> TreeWriter::change_name(Name name, std::shared_ptr<Node> node) {
  const Name target = choose_name();
  const std::shared_ptr<Node> replaced = target.find_node();
  const bool is_directory = S_ISDIR(node->mode);
  if (target.name.front() != name.name.front() || replaced == node) {
    if (!node->children.empty() || random_.generate_bool()) co_return;
    name.directory->children.erase(name.name);
    --node->link_count;
    co_await run_change(is_directory ? client_.remove_directory(name.get_location())
                                     : client_.unlink(name.get_location()));
  } else if (!is_directory && !replaced && random_.generate_bool(0.3)) {
    target.directory->children[target.name] = node;
    ++node->link_count;
    co_await run_change(client_.link(node->inode_id, target.get_location()));
    // The write can overtake the resolution of the link.
    if (mix_ == Mix::kAll)
      co_await run_change(client_.open_file(node->inode_id)->write(0, fill_cells(*node, 0, 1)));
  } else if (!is_directory || (target.depth <= name.depth && (!replaced || replaced->children.empty()))) {
    name.directory->children.erase(name.name);
    target.directory->children[target.name] = node;
    if (replaced) --replaced->link_count;
    co_await run_change(client_.rename(name.get_location(), target.get_location()));
  }
}

Bytes TreeWriter::fill_cells(Node& file, std::uint64_t offset, std::uint64_t cell_count) {
  const auto value = static_cast<char>('A' + descriptions_.size() % 58);
  for (std::uint64_t index = 0; index < cell_count; ++index) file.cells[offset + index * kCellSize] = value;
  file.size = std::max(file.size, offset + cell_count * kCellSize);
  return Bytes(std::string(cell_count * kCellSize, value));
}

// A write of one cell is in one chunk, and either below the size or beyond it.
Task<> TreeWriter::change_content(Node& file) {
  const std::unique_ptr<OpenFile> handle = client_.open_file(file.inode_id);
  const std::uint64_t chunk_start =
      kChunkSize * random_.generate_below(mix_ == Mix::kOneInode ? 1 : kChunkCount);
  const std::uint64_t offset = chunk_start + kCellSize * random_.generate_below(4);
  const std::uint64_t choice = mix_ == Mix::kOneInode ? 0 : random_.generate_below(10);
  if (choice < 4) {
    co_await run_change(handle->write(offset, fill_cells(file, offset, 1)));
  } else if (choice < 7) {
    co_await run_change(handle->append(fill_cells(file, file.size, 2)));
  } else if (choice < 9) {
    // The next append may cross the end of a chunk.
    file.size = offset - std::min(offset, 2 * kCellSize);
    file.cells.erase(file.cells.lower_bound(file.size), file.cells.end());
    co_await run_change(client_.set_attributes(file.inode_id, {.size = file.size}));
  } else {
    file.mode = S_IFREG | random_.generate_below(0777);
    co_await run_change(client_.set_attributes(file.inode_id, {.permissions = file.mode & ACCESSPERMS}));
  }
}

}  // namespace shoal::simulation
