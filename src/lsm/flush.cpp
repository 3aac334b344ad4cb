#include "lsm/flush.h"

#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kCarriedBytesMax = 2 << 20;

// The earliest time that at most `count` of `times` reach.
Timestamp after_all_but(const Column& times, size_t count) {
  std::vector<int64_t> latest(times.as<int64_t>().begin(), times.as<int64_t>().end());
  std::ranges::nth_element(latest, latest.begin() + count, std::greater());
  return timestamp(latest[count] + 1);
}

// Periods that cut `times` into a few parts. The settled ones stay together. So do all, if nothing says what
// is settled.
std::vector<TimeRange> cut_by_time(const Column& times, const StrayRules& rules) {
  const size_t part_rows = std::max<size_t>(4 * rules.carried_rows_max, times.size() / 4) + 1;
  std::vector<TimeRange> parts(1);
  if (rules.settled_before == kBeginningOfTime) return parts;
  for (size_t later = part_rows; later + part_rows / 2 < times.size(); later += part_rows) {
    parts.front().begin = std::max(after_all_but(times, later), rules.settled_before);
    parts.insert(parts.begin(), {kBeginningOfTime, parts.front().begin});
  }
  return parts;
}

// The strays whose fate is still open.
class Undecided {
 public:
  Undecided(const SliceView& strays, uint32_t time_column, Position flushed_at)
      : strays_(strays),
        flushed_at_(flushed_at),
        rows_(consecutive(strays.size())),
        times_(strays.rows.read(time_column, 0, strays.size())) {}

  const Rows& rows() const { return rows_; }
  const Column& times() const { return times_; }

  Rows remove(TimeRange time) {
    Rows removed;
    Rows kept;
    for (uint32_t i = 0; i < rows_.size(); ++i)
      time.contains(timestamp(times_.as<int64_t>()[i])) ? removed.push_back(rows_[i]) : kept.push_back(i);
    times_ = times_.take(kept);
    for (uint32_t& i : kept) i = rows_[i];
    rows_ = std::move(kept);
    return removed;
  }

  Strays take(TimeRange time) {
    const Rows rows = remove(time);
    if (rows.empty()) return {};
    // Rows that were carried through a restart have position zero, and stand for any up to the checkpoint.
    const Position last = strays_.position_of(rows.back());
    return {strays_.rows.take(rows), last > 0 ? last : flushed_at_};
  }

 private:
  const SliceView& strays_;
  Position flushed_at_;
  Rows rows_;
  Column times_;
};

}  // namespace

RowSource source_of(const SliceView& slice, size_t begin, size_t end, Batch more) {
  RowSource source;
  std::vector<size_t> edges{begin};
  while (edges.back() < end) {
    const size_t first = edges.back();
    source.pieces.push_back(edges.emplace_back(std::min(end, slice.rows.chunk_end(first))) - first);
  }
  if (more.rows > 0) source.pieces.push_back(more.rows);
  source.read = [rows = slice.rows, edges = std::move(edges), more = std::move(more)](size_t piece,
                                                                                      uint32_t column) {
    if (piece + 1 == edges.size()) return more.columns[column];
    rows.prefetch(column, edges[piece + 1]);
    return rows.read(column, edges[piece], edges[piece + 1]);
  };
  return source;
}

StraySplit split_strays(const SliceView& strays, const Shape& shape, const StrayRules& rules) {
  StraySplit split{std::vector<Strays>(rules.slices.size())};
  if (strays.size() == 0) return split;
  const size_t affordable_rows = strays.size() * kCarriedBytesMax / strays.memory_bytes;
  const size_t few_rows = std::min(rules.carried_rows_max, affordable_rows);

  Undecided left(strays, shape.time, rules.position);
  left.remove({.end = rules.cutoff});
  for (size_t i = 0; i < rules.slices.size(); ++i) split.joining[i] = left.take(rules.slices[i]);
  if (left.rows().size() > few_rows) {
    const size_t unsettled = rows_within(left.times(), {rules.settled_before}).size();
    const bool spares_unsettled =
        unsettled < left.rows().size() && unsettled <= std::min(4 * few_rows, affordable_rows);
    const TimeRange written{
        .end = after_all_but(left.times(), std::max(few_rows / 2, spares_unsettled ? unsettled : 0))};
    for (const TimeRange part : cut_by_time(left.times().take(rows_within(left.times(), written)), rules)) {
      if (Strays taken = left.take(intersection(part, written)); taken.batch.rows > 0)
        split.written.push_back(std::move(taken));
    }
  }
  split.carried = left.rows();
  split.carried_bytes = to_bytes(strays.rows.take(split.carried));
  return split;
}

}  // namespace millrace::lsm
