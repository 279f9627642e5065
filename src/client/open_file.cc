// Client::open_file. A handle reads through its FileReader, and writes through the file's BufferedWriter.
#include "client/buffered_writer.h"
#include "client/client.h"
#include "client/file_reader.h"

namespace shoal {
namespace {

class FileHandle final : public OpenFile {
 public:
  FileHandle(Session& session, InodeId inode_id)
      : session_(session), inode_id_(inode_id), reader_(session, inode_id) {
    session_.add_handle(inode_id_);
  }
  ~FileHandle() override {
    if (writer_) writer_->remove_handle();
    session_.remove_handle(inode_id_);
  }

  Task<Result<Bytes>> read(std::uint64_t offset, std::uint64_t length) override {
    co_await session_.flush_writes(inode_id_);
    co_return co_await reader_.read(offset, length);
  }

  Task<Status> write(std::uint64_t offset, Bytes content) override {
    SHOAL_CO_TRY(check_for_lost_writes());
    co_return to_status(co_await get_writer().write(offset, std::move(content)));
  }

  Task<Result<std::uint64_t>> append(Bytes content) override {
    SHOAL_CO_TRY(check_for_lost_writes());
    if (content.empty()) co_return Error{ErrorCode::kInvalidArgument, "an append needs at least one byte"};
    co_return co_await get_writer().write(std::nullopt, std::move(content));
  }

  Task<Status> allocate_range(std::uint64_t offset, std::uint64_t length, AllocationMode mode) override {
    return get_writer().allocate_range(offset, length, mode);
  }

  Task<Status> sync() override {
    if (!writer_ && !session_.writers.contains(inode_id_)) co_return {};
    co_await get_writer().flush();
    co_return check_for_lost_writes();
  }

 private:
  BufferedWriter& get_writer() {
    if (writer_) return *writer_;
    std::weak_ptr<BufferedWriter>& shared_writer = session_.writers[inode_id_];
    writer_ = shared_writer.lock();
    if (!writer_) shared_writer = writer_ = std::make_shared<BufferedWriter>(session_, inode_id_);
    writer_->add_handle();
    initial_error_count_ = writer_->get_error_count();
    return *writer_;
  }

  // Once buffered writes are lost, every later write and sync of this handle fails.
  [[nodiscard]] Status check_for_lost_writes() const {
    if (!writer_ || writer_->get_error_count() == initial_error_count_) return {};
    return writer_->get_last_error();
  }

  Session& session_;
  InodeId inode_id_;
  FileReader reader_;
  std::shared_ptr<BufferedWriter> writer_;
  std::uint64_t initial_error_count_ = 0;
};

}  // namespace

std::unique_ptr<OpenFile> Client::open_file(InodeId inode_id) {
  return std::make_unique<FileHandle>(*session_, inode_id);
}

}  // namespace shoal
