#include "storage/index/layer_stack.h"

#include <gtest/gtest.h>

#include <map>

#include "simulator/simulated_index.h"
#include "storage/index/index_keys.h"
#include "storage/index/key_checksum.h"

namespace shoal::storage {
namespace {

using Model = std::map<std::string, std::string>;
using Rows = std::vector<std::pair<std::string, std::string>>;

// Keys that tie in the inline prefix, differ only in length, or hold the extreme byte values.
std::string generate_key(simulator::Random& random) {
  std::string key(random.choose_value({0, 7, 15, 16}), 'k');
  for (std::uint64_t count = random.generate_below(3); count > 0; --count)
    key += random.choose_value({'\0', 'k', '\xFE'});
  return key;
}

void write_random_key(simulator::Random& random, WriteLayer& layer, Model& model) {
  const std::string key = generate_key(random);
  const LowerState lower_state =
      model.contains(key) || random.generate_bool() ? LowerState::kUnknown : LowerState::kAbsent;
  if (random.generate_bool()) {
    model[key] = std::string(random.generate_below(20), static_cast<char>(random.generate()));
    layer.put(HashedKey(key), model[key], {lower_state});
  } else {
    model.erase(key);
    layer.remove(HashedKey(key), {lower_state});
  }
}

KeyChecksum scan_key_checksum(IndexReader& index) {
  KeyChecksum checksum{.end_key = std::string(kFirstLocalKey)};
  EXPECT_TRUE(index.scan("", kFirstLocalKey, [&](std::string_view key, std::string_view value) {
    checksum.add_key(key, get_stored_checksum(value));
    return true;
  }));
  return checksum;
}

TEST(LayerStackTest, MatchesAMap) {
  simulator::Random random(1);
  simulator::SimulatedIndex index;
  const std::string empty_checksum = encode_key_checksum(scan_key_checksum(index));
  ASSERT_TRUE(index.write(std::array{IndexWrite{kKeyChecksumKey, empty_checksum}}));
  Model model;
  auto active_layer = std::make_shared<WriteLayer>();
  LayerStack layers{active_layer};
  for (int step_index = 0; step_index < 30'000; ++step_index) {
    for (std::uint64_t count = random.generate_below(5); count > 0; --count)
      write_random_key(random, *active_layer, model);
    if (random.generate_bool(0.03)) layers.push_back(active_layer = std::make_shared<WriteLayer>());
    if (layers.size() > 1 && random.generate_bool(0.04)) {
      ASSERT_TRUE(index.write(prepare_layer_batch(*layers.front(), index)->writes));
      ASSERT_EQ(load_key_checksum(index)->sum, scan_key_checksum(index).sum);
      layers.erase(layers.begin());
    }

    const std::string begin = generate_key(random);
    const std::string end = generate_key(random);
    ASSERT_EQ(*get_from_layers(layers, index, begin),
              model.contains(begin) ? std::optional(model[begin]) : std::nullopt);
    const std::size_t limit = random.generate_between(1, 20);
    Rows expected_rows(model.lower_bound(begin), model.lower_bound(std::max(begin, end)));
    expected_rows.resize(std::min(limit, expected_rows.size()));
    Rows rows;
    ASSERT_TRUE(scan_layers(layers, index, begin, end, [&](std::string_view key, std::string_view value) {
      rows.emplace_back(key, value);
      return rows.size() < limit;
    }));
    ASSERT_EQ(rows, expected_rows);
  }
}

}  // namespace
}  // namespace shoal::storage
