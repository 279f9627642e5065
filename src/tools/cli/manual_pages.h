// Renders the command definitions as man pages, so that the pages always match --help.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

namespace shoal {

// Returns the roff source of a page for each listed command and for mount.shoal, by relative path, such as
// "man1/shoal-cluster-up.1". `date` has the form YYYY-MM-DD.
std::map<std::string, std::string> render_manual_pages(const CLI::App& application, std::string_view date);

}  // namespace shoal
