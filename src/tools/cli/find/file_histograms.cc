#include "tools/cli/find/file_histograms.h"

#include "base/common/saturation.h"
#include "base/settings/quantity.h"

namespace shoal {
namespace {

constexpr std::uint64_t kSecondsPerDay = 86400;
constexpr std::array<std::uint64_t, 8> kMinAgeDays{0, 1, 7, 30, 90, 180, 365, 1095};
constexpr std::array<std::uint64_t, 10> kMinSizes{0,         1,          4 * kKiB, 64 * kKiB, kMiB,
                                                  16 * kMiB, 256 * kMiB, 4 * kGiB, 64 * kGiB, 1024 * kGiB};

// A time in the future has the age 0.
std::uint64_t get_age_seconds(std::int64_t time, Duration now) {
  return time >= now.count() ? 0 : (static_cast<std::uint64_t>(now.count()) - time) / Duration(1s).count();
}

}  // namespace

FileHistograms::FileHistograms(Duration now) : now_(now) {
  for (const std::uint64_t size : kMinSizes) histograms_[0].buckets.push_back({size});
  for (const std::uint64_t days : kMinAgeDays) histograms_[1].buckets.push_back({days * kSecondsPerDay});
  histograms_[2].buckets = histograms_[1].buckets;
}

void FileHistograms::Histogram::add_value(std::uint64_t value, std::uint64_t byte_count) {
  Bucket& bucket = *std::prev(std::ranges::upper_bound(buckets, value, {}, &Bucket::min_value));
  ++bucket.file_count;
  bucket.byte_count = add_saturating(bucket.byte_count, byte_count);
}

void FileHistograms::add_file(const Attributes& file) {
  histograms_[0].add_value(file.size, file.size);
  histograms_[1].add_value(get_age_seconds(file.modification_time, now_), file.size);
  histograms_[2].add_value(get_age_seconds(file.access_time, now_), file.size);
}

void FileHistograms::print_tables() const {
  std::vector<TableRow> rows;
  for (const Histogram& histogram : histograms_) {
    if (!rows.empty()) rows.push_back({"", "", ""});
    rows.push_back({histogram.heading + " FROM", "FILES", "BYTES"});
    for (const Bucket& bucket : histogram.buckets) {
      rows.push_back({histogram.is_age ? fmt::format("{}d", bucket.min_value / kSecondsPerDay)
                                       : format_size(bucket.min_value),
                      std::to_string(bucket.file_count), format_rounded_size(bucket.byte_count)});
    }
  }
  print_table(rows);
}

Json FileHistograms::to_json() const {
  Json result = Json::object();
  for (const Histogram& histogram : histograms_) {
    for (const Bucket& bucket : histogram.buckets) {
      result[histogram.name].push_back({{histogram.is_age ? "min_seconds" : "min_bytes", bucket.min_value},
                                        {"file_count", bucket.file_count},
                                        {"bytes", bucket.byte_count}});
    }
  }
  return result;
}

}  // namespace shoal
