#include "lsm/background/flush.h"

#include <ranges>

#include "lsm/background/merge_policy.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kCarriedBytesMax = 2 << 20;
constexpr size_t kCarriedDecodedBytesMax = 8 << 20;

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

// How many of the first of `rows`, which ascend, take about `bytes` at most. At least one, if there are any.
size_t count_within(const PackedRows::View& all, const auto& rows, size_t bytes) {
  size_t count = 0;
  while (count < rows.size()) {
    const size_t in_chunk = std::ranges::lower_bound(rows, all.chunk_end(rows[count])) - rows.begin() - count;
    const size_t each = all.row_bytes(rows[count]);
    if (in_chunk * each > bytes) return count + bytes / each + 1;
    bytes -= in_chunk * each;
    count += in_chunk;
  }
  return count;
}

// The strays whose fate is still open.
class Undecided {
 public:
  Undecided(const SliceView& strays, uint32_t time_column, Position flushed_at)
      : strays_(strays),
        flushed_at_(flushed_at),
        rows_(all_but(strays.dropped, 0, strays.size())),
        times_(strays.rows.read(time_column, 0, strays.size()).take(rows_)) {}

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
    return {strays_.rows, rows, last > 0 ? last : flushed_at_};
  }

 private:
  const SliceView& strays_;
  Position flushed_at_;
  Rows rows_;
  Column times_;
};

}  // namespace

StraySplit split_strays(const SliceView& strays, const Shape& shape, const StrayRules& rules) {
  StraySplit split{std::vector<Strays>(rules.slices.size())};
  if (strays.size() == 0) return split;
  const size_t affordable_rows = std::min(strays.size() * kCarriedBytesMax / strays.memory_bytes,
                                          kCarriedDecodedBytesMax / slot_bytes(shape.types));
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
      if (Strays taken = left.take(intersection(part, written)); !taken.rows.empty())
        split.written.push_back(std::move(taken));
    }
  }
  split.carried = left.rows();
  split.carried_bytes = to_bytes(strays.rows.take(split.carried));
  return split;
}

void FlushPart::add(Strays strays) {
  if (strays.rows.empty()) return;
  rows_ += strays.rows.size();
  last_position_ = std::max(last_position_, strays.last_position);
  strays_.push_back(std::move(strays));
}

void FlushPart::add(const SliceView& slice, size_t begin, size_t end) {
  last_position_ = std::max(last_position_, slice.position_of(end - 1));
  for (size_t next = 0; begin < end; begin = next) {
    next = std::min(end, slice.rows.chunk_end(begin));
    if (std::ranges::lower_bound(slice.dropped, begin) < std::ranges::lower_bound(slice.dropped, next)) {
      add({slice.rows, all_but(slice.dropped, begin, next)});
    } else {
      rows_ += next - begin;
      stretches_.push_back({slices_.size(), begin, next});
    }
  }
  slices_.push_back(slice.rows);
}

RowSource FlushPart::source() && {
  RowSource source;
  for (const Stretch& stretch : stretches_) source.pieces.push_back(stretch.end - stretch.begin);
  std::vector<std::pair<size_t, Rows>> picks;  // From one of `slices_`.
  for (Strays& strays : strays_) {
    for (const RowSpan part : strays.all.by_chunk(strays.rows)) {
      source.pieces.push_back(part.size());
      picks.emplace_back(slices_.size(), Rows(part.begin(), part.end()));
    }
    slices_.push_back(std::move(strays.all));
  }
  source.read = [slices = std::move(slices_), stretches = std::move(stretches_), picks = std::move(picks)](
                    size_t piece, uint32_t column) {
    if (piece >= stretches.size()) {
      const auto& [slice, rows] = picks[piece - stretches.size()];
      return slices[slice].take(column, rows);
    }
    const auto [slice, begin, end] = stretches[piece];
    slices[slice].prefetch(column, end);
    return slices[slice].read(column, begin, end);
  };
  return source;
}

std::vector<FlushPart> cut_into_parts(std::span<const SliceView> slices, StraySplit& strays, size_t rows_max,
                                      size_t bytes_max, Timestamp settled_before) {
  std::vector<FlushPart> parts;
  for (Strays& joining : strays.joining) {
    if (joining.rows.size() > std::min(rows_max, count_within(joining.all, joining.rows, bytes_max)))
      strays.written.push_back(std::exchange(joining, {}));
  }
  for (const auto& [all, rows, last_position] : strays.written) {
    const size_t count = rows.size() / (rows_max + rows_max / 2) + 1;
    for (size_t i = 0; i < count; ++i) {
      RowSpan left(rows.begin() + rows.size() * i / count, rows.begin() + rows.size() * (i + 1) / count);
      while (!left.empty()) {
        const Rows some(left.begin(), left.begin() + count_within(all, left, bytes_max));
        parts.emplace_back().add({all, some, last_position});
        left = left.subspan(some.size());
      }
    }
  }
  size_t part_bytes = 0;
  for (size_t i = 0; i < slices.size(); ++i) {
    const SliceView& slice = slices[i];
    const bool shares = i > 0 && slices[i - 1].time.end == slice.time.begin &&
                        floor_to(slice.time.begin, kBucketWidths[0]) < slice.time.begin &&
                        slice.time.end <= settled_before && parts.back().rows() + slice.size() <= rows_max &&
                        part_bytes + slice.memory_bytes <= bytes_max;
    part_bytes = (shares ? part_bytes : 0) + slice.memory_bytes;
    for (size_t begin = 0, end = 0; begin < slice.size(); begin = end) {
      const auto rows = std::views::iota(begin, std::min(slice.size(), begin + rows_max));
      end = begin + count_within(slice.rows, rows, bytes_max);
      FlushPart& part = shares ? parts.back() : parts.emplace_back();
      part.add(slice, begin, end);
      part.add(std::exchange(strays.joining[i], {}));
    }
  }
  return parts;
}

}  // namespace millrace::lsm
