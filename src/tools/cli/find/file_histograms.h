// The distributions of the sizes and ages of the files that shoal find has matched.
#pragma once

#include "client/types.h"
#include "tools/cli/output.h"

namespace shoal {

class FileHistograms {
 public:
  // Ages count from `now`, a file time.
  explicit FileHistograms(Duration now);

  void add_file(const Attributes& file);
  void print_tables() const;
  [[nodiscard]] Json to_json() const;

 private:
  struct Bucket {
    std::uint64_t min_value = 0;  // In bytes or seconds.
    std::uint64_t file_count = 0;
    std::uint64_t byte_count = 0;
  };
  struct Histogram {
    void add_value(std::uint64_t value, std::uint64_t byte_count);

    std::string name;
    std::string heading;
    bool is_age = true;
    std::vector<Bucket> buckets = {};
  };

  Duration now_;
  std::array<Histogram, 3> histograms_{
      {{"size", "SIZE", false}, {"modification_age", "MODIFICATION AGE"}, {"access_age", "ACCESS AGE"}}};
};

}  // namespace shoal
