#include "format/printable.h"

#include <gtest/gtest.h>

#include "format/scan.h"

namespace millrace::format {
namespace {

TEST(PrintableTest, TextIsCutBetweenCharacters) {
  EXPECT_EQ(printable("aé€", 6), "aé€");
  EXPECT_EQ(printable("aé€", 5), "aé");
  EXPECT_EQ(printable("aé€", 2), "a");
  EXPECT_EQ(printable("€", 2), "");
}

TEST(PrintableTest, WhatIsNoTextHasItsOddBytesEscaped) {
  EXPECT_EQ(printable(std::string_view("a\0b", 3)), "a\\x00b");
  EXPECT_EQ(printable("Z\xE4hler"), "Z\\xe4hler");
  EXPECT_EQ(printable(std::string(20, '\x80'), 10), "\\x80\\x80");
}

TEST(PrintableTest, ALongValueStaysReadableInAMessage) {
  const std::string start(99, 'x');
  EXPECT_EQ(excerpt("é" + start.substr(2) + "é"), "é" + start.substr(2) + "...");
}

}  // namespace
}  // namespace millrace::format
