#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/retired.h"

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

struct Next {
  Retired<uint16_t, kUnmarkedLayout + 1> dropped;
  std::string name;
  Since<kUnmarkedLayout + 1> since_next;
  uint32_t added = 7;

  bool operator==(const Next&) const = default;
};

TEST(StoredLayouts, TheNextReleaseCanWriteThisOnes) {
  const std::vector<Next> values{{.name = "a", .added = 1}, {.name = "b", .added = 2}};
  const auto in_layout = [&](uint32_t layout) {
    Buffer out;
    out.set_layout(layout);
    encode(out, values);
    return out.share();
  };
  const std::vector<std::pair<uint16_t, std::string>> present{{0, "a"}, {0, "b"}};
  EXPECT_EQ(in_layout(kUnmarkedLayout).view(), to_bytes(present).view());
  EXPECT_EQ(from_bytes<std::vector<Next>>(in_layout(kUnmarkedLayout)),
            (std::vector<Next>{{.name = "a"}, {.name = "b"}}));
  EXPECT_EQ(from_bytes<std::vector<Next>>(in_layout(kUnmarkedLayout + 1), kUnmarkedLayout + 1), values);
}

TEST(StoredLayouts, ALaterLayoutIsRefused) {
  Buffer stored;
  stored.append(kLayoutMark);
  stored.put(newest_layout() + 1);
  encode(stored, New{});
  EXPECT_THROW(from_stored<New>(stored.share()), Error);
}

}  // namespace
}  // namespace millrace
