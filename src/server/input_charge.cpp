#include "server/input_charge.h"

#include "base/async.h"

namespace millrace::server {
namespace {

constexpr size_t kFreeBytes = size_t{16} << 10;
constexpr size_t kLargeBytes = size_t{1} << 20;

struct Share {
  std::string_view gauge;
  std::string_view refusals;
  size_t fraction;  // Of the node's memory.
};

Share share_of(InputKind kind, size_t bytes) {
  if (kind == InputKind::kLongRecord)
    return {R"(client_input_bytes{of="long_records"})", R"(client_input_refusals_total{of="long_records"})",
            16};
  if (kind == InputKind::kCompressionWindow) {
    return {R"(client_input_bytes{of="compression_windows"})",
            R"(client_input_refusals_total{of="compression_windows"})", 16};
  }
  if (kind == InputKind::kParquet)
    return {R"(client_input_bytes{of="parquet"})", R"(client_input_refusals_total{of="parquet"})", 16};
  if (kind == InputKind::kLongRows)
    return {R"(client_input_bytes{of="long_rows"})", R"(client_input_refusals_total{of="long_rows"})", 4};
  if (bytes > kLargeBytes)
    return {"large_statement_bytes", R"(client_input_refusals_total{of="large_statements"})", 10};
  return {R"(client_input_bytes{of="messages"})", R"(client_input_refusals_total{of="messages"})", 16};
}

[[noreturn]] void refuse() {
  throw Error(kTooMuchInput, "too many large requests are arriving at once; try again");
}

}  // namespace

void InputCharge::release() {
  if (bytes_ > 0) *share_ -= std::exchange(bytes_, 0);
}

// Charges that wait for more while they hold some could wait for one another for ever. So such a charge grows
// whenever the others fit the share. That is always true of the last that grew, and all stay within the share
// plus one charge.
bool InputCharge::try_set(size_t bytes, bool would_wait) {
  if (bytes <= kFreeBytes) return release(), true;
  if (std::cmp_equal(bytes, bytes_)) return true;
  const auto [gauge, refusals, fraction] = share_of(kind_, bytes);
  Metrics::Value& share = runtime_.metrics()[gauge];
  const size_t others = share - (&share == share_ ? bytes_ : 0);
  const size_t counted = would_wait && bytes_ > 0 ? 0 : bytes;
  if (std::cmp_greater(bytes, bytes_) && others > 0 &&
      others + counted > runtime_.memory().limit_bytes() / fraction) {
    ++runtime_.metrics()[refusals];
    return false;
  }
  if (&share != share_ || bytes_ == 0) trial_ = {};
  release();
  share_ = &share;
  share += bytes_ = static_cast<int64_t>(bytes);
  return true;
}

void InputCharge::set(size_t bytes) {
  if (!try_set(bytes)) refuse();
}

Task<> InputCharge::wait_and_judge(Signal& wake) {
  constexpr size_t kReceivedBytesMin = 16 << 10;
  const Metrics::Value& refusals = runtime_.metrics()[share_of(kind_, bytes_).refusals];
  if (!trial_.refusals_before) trial_.refusals_before = refusals;
  const Instant began_at = runtime_.now();
  const bool has_sent = co_await wake.wait_for(kTrialTime - trial_.waited);
  trial_.waited += runtime_.now() - began_at;
  if (has_sent) co_return;
  const Trial ended = std::exchange(trial_, {});
  if (ended.received_bytes >= kReceivedBytesMin || refusals == ended.refusals_before) co_return;
  throw Error(kTooMuchInput,
              "the request was arriving too slowly while others needed its memory; send it again");
}

// Waiters look at random moments, so each is as likely as any other to be next.
Task<> InputCharge::wait_to_set(size_t bytes, OnWait on_wait) {
  constexpr Duration kPatience = 30s;
  constexpr Duration kLookWithin = 50ms;
  std::shared_ptr<void> waiting;
  for (const Instant deadline = runtime_.now() + kPatience; !try_set(bytes, true);) {
    if (runtime_.now() >= deadline) refuse();
    if (on_wait && !waiting) waiting = on_wait();
    co_await sleep(runtime_, Duration(runtime_.random() % kLookWithin.count()));
  }
}

}  // namespace millrace::server
