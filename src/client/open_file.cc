// Client::open_file. A handle reads through its FileReader, and writes through the file's BufferedWriter.
#include "client/buffered_writer.h"
#include "client/client.h"
#include "client/file_reader.h"
#include "client/page_lease.h"

namespace shoal {
namespace {

std::shared_ptr<BufferedWriter> get_shared_writer(Session& session, InodeId inode_id) {
  std::weak_ptr<BufferedWriter>& registered = session.writers[inode_id];
  std::shared_ptr<BufferedWriter> writer = registered.lock();
  if (!writer) registered = writer = std::make_shared<BufferedWriter>(session, inode_id);
  return writer;
}

class FileHandle final : public OpenFile {
 public:
  FileHandle(Session& session, InodeId inode_id)
      : session_(session),
        inode_id_(inode_id),
        reader_(session, inode_id),
        writer_(get_shared_writer(session, inode_id)),
        initial_error_count_(writer_->get_error_count()),
        page_lease_(PageLease::get_instance(session, inode_id)) {
    session_.add_handle(inode_id_);
  }
  ~FileHandle() override {
    if (has_written_) writer_->remove_handle();
    session_.remove_handle(inode_id_);
  }

  Task<Result<Bytes>> read(std::uint64_t offset, std::uint64_t length) override {
    return page_lease_->run_access(get_pages(offset, length),
                                   [=, this] { return read_pages(offset, length); });
  }

  Task<Result<Bytes>> read_pages(std::uint64_t offset, std::uint64_t length) override {
    co_await writer_->flush();
    co_return co_await reader_.read(offset, length, page_lease_->is_pinned(get_pages(offset, length)));
  }

  Task<Status> write(std::uint64_t offset, Bytes content) override {
    SHOAL_CO_TRY(check_for_lost_writes());
    const auto start = [&] { return get_writer().write(offset, content); };
    co_return to_status(co_await page_lease_->run_access(get_pages(offset, content.size()), start));
  }

  Task<Result<std::uint64_t>> append(Bytes content) override {
    return append_content(std::move(content), std::nullopt);
  }

  Task<Status> append_if_size_equals(std::uint64_t expected_size, Bytes content) override {
    co_return to_status(co_await append_content(std::move(content), expected_size));
  }

  Task<Status> allocate_range(std::uint64_t offset, std::uint64_t length, AllocationMode mode) override {
    return page_lease_->run_access(get_pages(offset, length),
                                   [=, this] { return get_writer().allocate_range(offset, length, mode); });
  }

  [[nodiscard]] bool is_only_writer() const override { return writer_->get_lease_id() != 0; }

  Task<Status> sync() override {
    co_await writer_->flush();
    co_return check_for_lost_writes();
  }

 private:
  Task<Result<std::uint64_t>> append_content(Bytes content, std::optional<std::uint64_t> expected_size) {
    SHOAL_CO_TRY(check_for_lost_writes());
    if (content.empty()) co_return Error{ErrorCode::kInvalidArgument, "an append needs at least one byte"};
    const auto start = [&] { return get_writer().write(std::nullopt, content, expected_size); };
    co_return co_await page_lease_->run_access(std::nullopt, start);
  }

  BufferedWriter& get_writer() {
    if (!std::exchange(has_written_, true)) writer_->add_handle();
    return *writer_;
  }

  // Once buffered writes are lost, every later write and sync fails on the handles that were open.
  [[nodiscard]] Status check_for_lost_writes() const {
    if (writer_->get_error_count() == initial_error_count_) return {};
    return writer_->get_last_error();
  }

  Session& session_;
  InodeId inode_id_;
  FileReader reader_;
  std::shared_ptr<BufferedWriter> writer_;
  std::uint64_t initial_error_count_;
  std::shared_ptr<PageLease> page_lease_;
  bool has_written_ = false;
};

}  // namespace

std::unique_ptr<OpenFile> Client::open_file(InodeId inode_id) {
  session_->walks.record_open(inode_id);
  return std::make_unique<FileHandle>(*session_, inode_id);
}

FileWatches& Client::get_watches() { return session_->watches; }

std::shared_ptr<PageLease> Client::get_page_lease(InodeId inode_id) {
  return PageLease::get_instance(*session_, inode_id);
}

}  // namespace shoal
