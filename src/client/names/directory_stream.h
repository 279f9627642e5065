// Listings for the session's own use.
#pragma once

#include "client/client.h"

namespace shoal {

// As Client::open_directory, but the session's WalkPrefetcher does not get the pages.
std::unique_ptr<DirectoryStream> open_internal_listing(Session& session, InodeId directory_id);

}  // namespace shoal
