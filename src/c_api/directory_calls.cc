// The exported functions on directory streams. Only a call that needs a new page goes to the loop's thread.
#include "c_api/call.h"

#include "protocol/inode_number.h"

struct shoal_directory {  // NOLINT(readability-identifier-naming): declared in the C header.
  shoal_client& client;
  std::unique_ptr<shoal::DirectoryStream> stream;
  std::vector<shoal::DirectoryEntry> page;
  std::size_t next_index = 0;
  bool is_at_end = false;
};

namespace shoal::c_api {

static_assert(sizeof(shoal_directory_entry::name) > kMaxNameLength);

extern "C" int shoal_opendir(shoal_client* client, const char* path, shoal_directory** directory) {
  return run_call([&]() -> Status {
    SHOAL_TRY(
        check_not_null({{"client", client}, {"path", path}, {"directory", static_cast<void*>(directory)}}));
    SHOAL_ASSIGN(std::unique_ptr<DirectoryStream> stream,
                 client->run_path_task([&](Volume& volume) { return volume.open_directory(path); }));
    *directory = new shoal_directory{.client = *client, .stream = std::move(stream)};
    ++client->open_handle_count;
    return {};
  });
}

extern "C" int shoal_readdir(shoal_directory* directory, shoal_directory_entry* entry) {
  return run_call([&]() -> Result<int> {
    SHOAL_TRY(check_not_null({{"directory", directory}, {"entry", entry}}));
    SHOAL_TRY(directory->client.thread.check_process());
    if (!directory->is_at_end && directory->next_index == directory->page.size()) {
      SHOAL_ASSIGN(directory->page,
                   directory->client.thread.run_task([&] { return directory->stream->read_page(); }));
      directory->next_index = 0;
      directory->is_at_end = directory->page.empty();
    }
    if (directory->is_at_end) return 0;
    const DirectoryEntry& next = directory->page[directory->next_index++];
    entry->inode_id = encode_inode_number(next.inode_id);
    entry->file_type = next.file_type;
    entry->name[next.name.copy(entry->name, kMaxNameLength)] = '\0';
    return 1;
  });
}

extern "C" int shoal_closedir(shoal_directory* directory) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"directory", directory}}));
    return directory->client.thread.run_task([&]() -> Task<Status> {
      --directory->client.open_handle_count;
      delete directory;
      co_return {};
    });
  });
}

}  // namespace shoal::c_api
