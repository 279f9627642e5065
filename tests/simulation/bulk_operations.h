// Steps of the scenarios that need thousands of files, which the history does not record, or a failed set.
#pragma once

#include <functional>
#include <set>

#include "simulation/test_bed.h"

namespace shoal::simulation {

// Runs `operation` for each index below `count`, `concurrency` at a time. Each must succeed.
void run_in_bulk(TestBed& test_bed, std::size_t count,
                 const std::function<Task<Status>(std::size_t)>& operation, std::size_t concurrency = 128);

// Returns a new directory on `set_id` whose content the history does not cover.
InodeId create_unrecorded_directory_on_set(TestBed& test_bed, SetId set_id);
// Uses the layout of the test bed's client, and sends no request.
SetId get_inode_set(TestBed& test_bed, InodeId inode_id);

// Reads the rest of `stream` into `names`. Fails the scenario if a name repeats.
void read_names(TestBed& test_bed, DirectoryStream& stream, std::set<std::string>& names,
                std::size_t max_page_count = SIZE_MAX);

// Kills every member, so that connections are refused, or cuts their power, so that they are silent.
void fail_set(TestBed& test_bed, SetId set_id);

}  // namespace shoal::simulation
