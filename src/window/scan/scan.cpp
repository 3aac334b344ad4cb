#include "window/scan/scan.h"

#include "base/exertion.h"
#include "window/definition/storage_bounds.h"

namespace millrace::window {
namespace {

// Some 15 ms. The next step may run on another core, which must fetch all the tables into its cache again.
constexpr uint64_t kStepWork = 12 << 20;
constexpr size_t kStepBatches = 512;
// With fewer sets, sorting costs more than it saves.
constexpr size_t kSortingSetsMin = 4;
constexpr Duration kLongPageTime = 500ms;
// The sort's own arrays.
constexpr size_t kSortBytesPerRecord = 8;

std::vector<Member> as_members(std::vector<std::shared_ptr<Filler>> fillers) {
  std::vector<Member> members(fillers.size());
  for (size_t i = 0; i < fillers.size(); ++i) members[i].filler = std::move(fillers[i]);
  return members;
}

// Without the strings that it shares with the batch before.
size_t own_bytes(const Batch& batch, const Batch* before) {
  size_t bytes = 0;
  for (size_t i = 0; const Column& column : batch.columns) {
    const bool shares =
        before != nullptr && before->columns[i].strings.chars.data() == column.strings.chars.data();
    bytes += shares ? column.values.size() + column.nulls.size() : column.memory_bytes();
    ++i;
  }
  return bytes;
}

}  // namespace

Scan::Scan(std::vector<std::shared_ptr<Filler>> fillers, TimeRange time, uint32_t event_time, bool is_limited,
           size_t bytes)
    : members_(as_members(std::move(fillers))),
      event_time_(event_time),
      spec_{time},
      waiting_bytes_max_(bytes / 2),
      schedule_(members_, event_time, is_limited, bytes / 2) {
  std::vector<uint32_t>& columns = spec_.columns;
  const auto add = [&columns](uint32_t column) {
    const auto place = std::ranges::lower_bound(columns, column);
    if (place == columns.end() || *place != column) columns.insert(place, column);
  };
  for (const Member& member : members_) std::ranges::for_each(member.filler->compiled_set().columns, add);
  const Filler& first = *members_[0].filler;
  if (members_.size() > 1 || first.cuts()(time.begin).end < time.end) add(event_time);
  if (members_.size() > 1) return;
  Terms terms = first.compiled_set().def.filter;
  if (const auto& classifier = first.compiled_set().classifier)
    std::ranges::copy(classifier->screen(), std::back_inserter(terms));
  spec_.bounds = storage_bounds(terms);
}

void Scan::read(const lsm::Snapshot& records, uint64_t position) {
  spec_.after = position > 0 ? std::optional(position) : std::nullopt;
  std::ranges::move(records.scan(spec_), std::back_inserter(cursors_));
}

bool Scan::step(size_t bytes) {
  const Duration used = millrace::processor_time();
  const auto began = std::chrono::steady_clock::now();
  const bool has_more = take_step(bytes);
  elapsed_time_ += std::chrono::steady_clock::now() - began;
  processor_time_ += millrace::processor_time() - used;
  tasks_time_ = {};
  for (const Member& member : members_) tasks_time_ += member.time[0] + member.time[1];
  return has_more;
}

bool Scan::take_step(size_t bytes) {
  const auto work = [this] { return records_read_ * spec_.columns.size() + schedule_.work(); };
  const auto used_bytes = [this] {
    size_t used = memory_bytes();
    for (const Member& member : members_) used += member.filler ? member.filler->memory_bytes() : 0;
    return used;
  };
  if (std::ranges::none_of(members_, [](const Member& member) { return member.filler != nullptr; }))
    return false;
  const uint64_t enough = work() + kStepWork;
  const size_t full = used_bytes() + bytes;
  for (size_t left = kStepBatches, used = 0; left > 0 && work() < enough && (used = used_bytes()) < full;
       --left) {
    if (!schedule_.is_idle()) {
      schedule_.advance(enough - work(), full - used);
    } else if (!cursors_.empty() && waiting_bytes_ <= waiting_bytes_max_) {
      read_batch();
    } else if (!waiting_.empty()) {
      sort_waiting();
    } else {
      return false;
    }
  }
  return true;
}

void Scan::read_batch() {
  std::optional<Batch> batch = cursors_.back()->next();
  if (!batch) return cursors_.pop_back();
  if (batch->rows == 0) return;
  records_read_ += batch->rows;
  const TimeRange extent = intersection(cursors_.back()->extent(), spec_.time);
  if (members_.size() < kSortingSetsMin)
    return schedule_.begin(Buckets::unsorted(std::move(*batch), spec_.columns, extent));
  waiting_extent_ = waiting_.empty() ? extent : hull(waiting_extent_, extent);
  waiting_bytes_ +=
      own_bytes(*batch, waiting_.empty() ? nullptr : &waiting_.back()) + batch->rows * kSortBytesPerRecord;
  waiting_.push_back(std::move(*batch));
}

void Scan::sort_waiting() {
  std::vector<Filler*> fillers;
  for (const Member& member : members_) {
    if (member.filler) fillers.push_back(member.filler.get());
  }
  waiting_bytes_ = 0;
  schedule_.begin(
      Buckets::sorted(std::exchange(waiting_, {}), spec_.columns, waiting_extent_, event_time_, fillers));
}

// Asking for a thread's processor time takes longer than many tasks do. So they are timed by the clock, and
// that is scaled.
Scan::Cost Scan::cost_of(size_t filler) const {
  const double scale = std::chrono::duration<double>(processor_time_) / (elapsed_time_ + 1ns);
  const auto scaled = [scale](std::chrono::nanoseconds time, size_t parts) {
    return std::chrono::duration_cast<std::chrono::nanoseconds>(time * scale / std::max<size_t>(parts, 1));
  };
  const Member& member = members_[filler];
  const auto [least, most] =
      std::minmax({scaled(member.time[0], member.records[0]), scaled(member.time[1], member.records[1])});
  // The other way round may then be too long in coming.
  const bool is_stuck = schedule_.page_time() > kLongPageTime;
  return {is_stuck ? most : least, most,
          scaled(member.time[0] + member.time[1], 1) + scaled(elapsed_time_ - tasks_time_, members_.size()),
          member.work, member.records[0] + member.records[1]};
}

}  // namespace millrace::window
