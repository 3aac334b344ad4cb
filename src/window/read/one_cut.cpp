#include "window/read/one_cut.h"

#include "base/finalized.h"
#include "partition/clock/protocol.h"
#include "window/read/shard_answers.h"

namespace millrace::window {
namespace {

// Each takes a later cut, and fails only if a leader has changed or given that up. A table where that goes on
// and on is better read from its records than never.
constexpr int kNamedAsksMax = 32;
// Of shards that no name can bring together.
constexpr int kUnnamedAsksMax = 4;
// A reader that can wait then goes on asking. It pauses once for each busy slice's worth of records that it
// would otherwise scan.
constexpr Duration kAgreementPause = 500ms;
constexpr uint64_t kPausesMax = 40;
constexpr Duration kRestatementPatience = 5s;

// Of the windows whose pieces differ.
struct Difference {
  uint64_t records = 0;  // Of the largest.
  bool is_torn = false;
};

std::optional<Difference> difference_in(const ReadWindows::Answer& answer) {
  std::optional<Difference> all;
  for (const SharedWindowVersion& one : answer.window_versions) {
    if (one->is_consistent()) continue;
    Difference& difference = all ? *all : all.emplace();
    difference.records = std::max(difference.records, one->basis.records);
    difference.is_torn |= std::ranges::any_of(one->pieces, &AsOf::is_torn, &Piece::as_of);
  }
  return all;
}

// The cut to ask for after that answer.
CutName next_cut(const ReadWindows& request, const ReadWindows::Answer& answer) {
  CutName cut =
      answer.cut.value().with({.restated = request.has_pending ? answer.last_change : request.restated});
  // The leaders have not given all shards the same for that name.
  if (request.cut && answer.is_at_one_cut) ++cut.restated;
  return cut;
}

// False if the clock is out of reach, or some partition logs nothing.
Task<bool> hurry_restatement(const Context& context, partition::TableId table, uint32_t number) {
  const std::shared_ptr<partition::ClockFollower> clock = context.partitions.clock(table);
  const Instant deadline = context.runtime.now() + kRestatementPatience;
  try {
    while (clock->reading().marks.restatements_done() < number) {
      const partition::RestatementLog& log = clock->reading().marks.restatements;
      if (log.done == log.issued)
        co_await partition::command_clock(context.router, table, partition::ClockCommand::Restate{number});
      if (clock->reading().marks.restatements_done() < number &&
          !co_await clock->changed().wait_until(deadline))
        co_return false;
    }
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
    co_return false;
  }
  co_return true;
}

}  // namespace

Task<ReadWindows::Answer> read_at_one_cut(const Context& context, ReadWindows& request, bool can_wait) {
  Metrics& metrics = context.runtime.metrics();
  const bool has_pending = request.has_pending;
  for (int named = 0, unnamed = 1;;) {
    ReadWindows::Answer answer = co_await read_shards(context, request, ShardCombiner::For::kThisNode);
    const std::optional<Difference> difference = difference_in(answer);
    if (!difference) co_return answer;

    if (is_finalized() && answer.cut && !difference->is_torn && ++named <= kNamedAsksMax) {
      ++metrics["window_reads_at_named_cuts_total"];
      request.cut = next_cut(request, answer);
      request.has_pending = request.together = false;
      if (can_wait || co_await hurry_restatement(context, request.role.table, request.cut->restated))
        continue;
    }
    const uint64_t pauses =
        can_wait ? std::min(difference->records / (context.tuning.busy_slice_records + 1), kPausesMax) : 0;
    if (std::cmp_greater_equal(unnamed, kUnnamedAsksMax + pauses)) co_return answer;
    ++metrics["window_shard_disagreements_total"];
    request.cut.reset();
    // On slow nodes, the rounds that many readers ask for keep the shards apart. The next seal or
    // restatement brings them together.
    request.together = unnamed++ < kUnnamedAsksMax;
    request.has_pending = request.together || has_pending;
    if (!request.together) co_await sleep(context.runtime, kAgreementPause);
  }
}

}  // namespace millrace::window
