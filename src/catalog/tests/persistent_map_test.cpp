#include "base/persistent_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace millrace {
namespace {

TEST(PersistentMap, AgreesWithAMapAndKeepsItsCopies) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test must repeat.
  std::vector<std::pair<PersistentMap<int, int>, std::map<int, int>>> versions(1);
  for (int value = 1; value <= 3000; ++value) {
    auto [map, model] = versions.back();
    const auto key = static_cast<int>(random() % 400);
    if (random() % 1000 < static_cast<unsigned>(value % 1500)) {
      map.erase(key);
      model.erase(key);
    } else {
      map.set(key, model[key] = value);
    }
    ASSERT_EQ(map.size(), model.size());
    ASSERT_EQ(map.get(key), model.contains(key) ? value : 0);

    const auto& [old_map, old_model] =
        versions[versions.size() - 1 - random() % std::min<size_t>(versions.size(), 20)];
    std::map<int, int> patched;
    for (const auto& entry : old_map) patched.insert(patched.end(), entry);
    ASSERT_EQ(patched, old_model);
    std::set<int> values;
    for (const auto& entry : old_model) values.insert(entry.second);
    map.for_each_change_since(old_map, [&](int old, int present) {
      EXPECT_NE(old, present);
      values.erase(old);
      if (present != 0) values.insert(present);
    });
    for (const auto& entry : model) ASSERT_EQ(values.erase(entry.second), 1);
    ASSERT_TRUE(values.empty());
    ASSERT_TRUE(std::ranges::is_sorted(map));
    versions.emplace_back(map, model);
  }
}

}  // namespace
}  // namespace millrace
