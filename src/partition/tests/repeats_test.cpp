#include "partition/replica/repeats.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace millrace::partition {
namespace {

TEST(Repeats, AreAllButTheFirstArrivalsInAnyMemory) {
  for (const size_t bytes_max : {size_t{8} << 10, size_t{8} << 20}) {
    std::mt19937_64 random(bytes_max);
    std::vector<Int128> digests(3000);
    for (Int128& digest : digests) digest = Int128{static_cast<int64_t>(random())} << 64 | random();
    std::vector<std::pair<Int128, int64_t>> rows;
    std::map<Int128, int64_t> first_arrivals;
    while (rows.size() < 8000) {
      const auto [digest, arrival] = rows.emplace_back(digests[random() % digests.size()], random() / 2);
      int64_t& first = first_arrivals.try_emplace(digest, arrival).first->second;
      first = std::min(first, arrival);
    }

    Repeats repeats(bytes_max);
    do {
      for (size_t row = 0; row < rows.size(); ++row) repeats.note(row, rows[row].first, rows[row].second);
      EXPECT_LE(repeats.memory_bytes(), bytes_max);
    } while (!repeats.end_pass());
    for (size_t row = 0; row < rows.size(); ++row)
      ASSERT_EQ(repeats.contains(row), rows[row].second != first_arrivals[rows[row].first]) << row;
  }
}

}  // namespace
}  // namespace millrace::partition
