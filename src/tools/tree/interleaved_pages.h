// A page of a wide directory comes from one replica set, so working through it keeps only that set busy.
#pragma once

#include "client/client.h"

namespace shoal::tree {

// As DirectoryStream::read_page, but takes its entries from several pages in turn.
inline Task<Result<std::vector<DirectoryEntry>>> read_interleaved_pages(DirectoryStream& stream) {
  constexpr std::size_t kMaxPageCount = 8;
  std::vector<std::vector<DirectoryEntry>> pages;
  std::size_t entry_count = 0;
  do {
    SHOAL_CO_ASSIGN(pages.emplace_back(), co_await stream.read_page());
    entry_count += pages.back().size();
  } while (!pages.back().empty() && pages.size() < kMaxPageCount);
  std::vector<DirectoryEntry> entries;
  entries.reserve(entry_count);
  for (std::size_t index = 0; entries.size() < entry_count; ++index) {
    for (std::vector<DirectoryEntry>& page : pages) {
      if (index < page.size()) entries.push_back(std::move(page[index]));
    }
  }
  co_return std::move(entries);
}

}  // namespace shoal::tree
