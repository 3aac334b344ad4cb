#include "base/codec.h"

#include <gtest/gtest.h>

namespace millrace {
namespace {

struct Old {
  std::string name;
};

struct New {
  std::string name;
  Since<2> since_2;
  uint32_t added = 7;

  bool operator==(const New&) const = default;
};

TEST(StoredLayouts, FieldsThatAnOlderLayoutLacksKeepTheirDefaults) {
  const Bytes stored = to_bytes(std::vector<Old>{{"a"}, {"b"}});
  EXPECT_EQ(from_stored<std::vector<New>>(stored), (std::vector<New>{{"a"}, {"b"}}));
}

TEST(StoredLayouts, TheCurrentLayoutKeepsEveryField) {
  const New value{.name = "a", .added = 9};
  EXPECT_EQ(from_stored<New>(to_stored(value)), value);
  EXPECT_EQ(from_bytes<New>(to_bytes(value)), value);
}

TEST(StoredLayouts, ALaterLayoutIsRefused) {
  Buffer stored;
  stored.append(kLayoutMark);
  stored.put(kLayout + 1);
  encode(stored, New{});
  EXPECT_THROW(from_stored<New>(stored.share()), Error);
}

}  // namespace
}  // namespace millrace
