#include "base/arena.h"

#include <gtest/gtest.h>

#include <vector>

namespace millrace {
namespace {

TEST(Arena, PiecesOfAnySizeOutliveIt) {
  const auto text_of = [](size_t size) { return std::string(size, static_cast<char>('a' + size % 26)); };
  std::vector<Bytes> pieces;
  {
    Arena arena;
    for (size_t size = 0; size < 1 << 20; size += 1 + size / 16) {
      pieces.push_back(arena.copy_of(text_of(size)));
      pieces.push_back(arena.copy_of(text_of(size % 100)));
    }
  }
  for (const Bytes& piece : pieces) ASSERT_EQ(piece.view(), text_of(piece.size()));
}

TEST(Arena, LeavesLittleUnused) {
  Arena arena;
  for (size_t total = 640; total < 4 << 20; total += 640) {
    arena.copy_of(std::string(640, 'x'));
    ASSERT_LE(arena.spare_bytes(), total / 4 + 1024);
  }
}

}  // namespace
}  // namespace millrace
