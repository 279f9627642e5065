// Client::open_file. Reads and writes go straight to the servers.
#include "client/client.h"
#include "client/file_reader.h"
#include "client/file_writer.h"

namespace shoal {
namespace {

class FileHandle final : public OpenFile {
 public:
  FileHandle(Session& session, InodeId inode_id)
      : session_(session), inode_id_(inode_id), writer_(session, inode_id) {
    session_.add_handle(inode_id_);
  }
  ~FileHandle() override { session_.remove_handle(inode_id_); }

  Task<Result<Bytes>> read(std::uint64_t offset, std::uint64_t length) override {
    return read_file(session_, inode_id_, offset, length);
  }
  Task<Status> write(std::uint64_t offset, Bytes content) override {
    return writer_.write(offset, std::move(content));
  }
  Task<Result<std::uint64_t>> append(Bytes content) override { return writer_.append(std::move(content)); }
  Task<Status> punch_hole(std::uint64_t offset, std::uint64_t length) override {
    return writer_.punch_hole(offset, length);
  }
  Task<Status> sync() override { co_return {}; }

 private:
  Session& session_;
  InodeId inode_id_;
  FileWriter writer_;
};

}  // namespace

std::unique_ptr<OpenFile> Client::open_file(InodeId inode_id) {
  return std::make_unique<FileHandle>(*session_, inode_id);
}

}  // namespace shoal
