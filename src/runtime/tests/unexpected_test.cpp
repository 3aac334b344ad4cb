#include "base/unexpected.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include "base/log.h"

namespace millrace {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(UnexpectedErrors, AreAllCountedAndEverMoreRarelyLogged) {
  const auto lines = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(10);
  spdlog::logger recording("", lines);
  logger().swap(recording);
  Metrics metrics;
  for (int i = 0; i < 5; ++i) {
    note_if_unexpected(metrics, Error(sqlstate::kUndefinedTable, "dropped"), {sqlstate::kUndefinedTable});
    note_if_unexpected(metrics, Error(sqlstate::kInternal, "a bug"), {sqlstate::kUndefinedTable});
  }
  logger().swap(recording);
  EXPECT_THAT(metrics.read(),
              ElementsAre(testing::Pair("unexpected_errors_total{in=\"unexpected_test\"}", 5)));
  EXPECT_THAT(lines->last_formatted(),
              ElementsAre(HasSubstr("XX000"), HasSubstr("(2 so far)"), HasSubstr("(4 so far)")));
}

}  // namespace
}  // namespace millrace
