#include "query/column_room.h"

#include "base/async.h"
#include "base/handle.h"

namespace millrace::query {
namespace {

constexpr size_t kFreeColumns = 32;
constexpr size_t kBytesPerColumn = 1 << 10;
// Of the node's memory. More is lent while all pools together hold little.
constexpr size_t kSharePercent = 8;
constexpr size_t kLentUpToPercent = 40;
constexpr Duration kPatience = 30s;
constexpr Duration kLookWithin = 100ms;

Metrics::Value& metric(Runtime& runtime, std::string_view name, ColumnUse use) {
  return runtime
      .metrics()[fmt::format(R"({}{{of="{}"}})", name, use == ColumnUse::kReading ? "reads" : "writes")];
}

}  // namespace

std::optional<ColumnRoom> try_reserve_columns(Runtime& runtime, ColumnUse use, size_t columns) {
  if (columns <= kFreeColumns) return nullptr;
  MemoryBudget& budget = runtime.memory();
  Metrics::Value& share = metric(runtime, "wide_request_bytes", use);
  const size_t bytes = columns * kBytesPerColumn;
  const size_t percent = budget.limit_bytes() / 100;
  if (share > 0 && share + bytes > kSharePercent * percent &&
      budget.used_bytes() + bytes > kLentUpToPercent * percent)
    return std::nullopt;
  ++metric(runtime, "wide_requests_total", use);
  share += static_cast<int64_t>(bytes);
  MemoryCharge charge(budget);
  charge.set(bytes);
  return on_release([&share, charge = std::move(charge)] { share -= static_cast<int64_t>(charge.bytes()); });
}

// Waiters look at random moments, so each is as likely as any other to be next.
Task<ColumnRoom> reserve_columns(Runtime& runtime, ColumnUse use, size_t columns, std::string_view refusal) {
  const Metrics::Value& admitted = metric(runtime, "wide_requests_total", use);
  int64_t admitted_before = admitted;
  for (Instant deadline = runtime.now() + kPatience; runtime.now() < deadline;) {
    if (std::optional<ColumnRoom> room = try_reserve_columns(runtime, use, columns)) co_return *room;
    co_await sleep(runtime, Duration(runtime.random() % kLookWithin.count()));
    if (std::exchange(admitted_before, admitted) != admitted) deadline = runtime.now() + kPatience;
  }
  throw Error(refusal, "open requests with many columns use all of a node's memory for them; try again");
}

}  // namespace millrace::query
