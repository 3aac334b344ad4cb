#include "window/scan/scan.h"

#include "base/exertion.h"
#include "window/definition/storage_bounds.h"
#include "window/scan/pair_columns.h"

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

Widener widener_for(std::span<const Member> members, TimeRange time, uint32_t event_time, bool is_limited) {
  std::set<uint32_t> inputs;
  NumberedAttributes attributes;
  for (const Member& member : members) {
    const CompiledPaneSet& set = member.filler->compiled_set();
    inputs.insert(set.columns.begin(), set.columns.end());
    attributes.insert(set.attributes.begin(), set.attributes.end());
  }
  if (members.size() > 1 || members[0].filler->cuts()(time.begin).end < time.end)
    inputs.insert(input_of_column(event_time));
  use_previous_columns(attributes);
  return {{inputs.begin(), inputs.end()}, attributes, is_limited};
}

std::vector<lsm::Bound> bounds_for(const CompiledPaneSet& set) {
  Terms terms = set.def.filter;
  if (set.classifier) std::ranges::copy(set.classifier->screen(), std::back_inserter(terms));
  std::vector<lsm::Bound> bounds = storage_bounds(terms);
  std::erase_if(bounds, [](const lsm::Bound& bound) { return !is_stored_input(bound.column); });
  for (lsm::Bound& bound : bounds) bound.column = column_of_input(bound.column);
  return bounds;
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
      widener_(widener_for(members_, time, event_time, is_limited)),
      spec_{time, widener_.columns()},
      is_limited_(is_limited),
      waiting_bytes_max_(bytes / 2),
      schedule_(members_, input_of_column(event_time), is_limited, bytes / 2) {
  if (members_.size() == 1) spec_.bounds = bounds_for(members_[0].filler->compiled_set());
}

void Scan::read(const lsm::Snapshot& records, const partition::Dimensions& dimensions, uint64_t position) {
  spec_.after = position > 0 ? std::optional(position) : std::nullopt;
  for (std::unique_ptr<lsm::Cursor>& cursor : records.scan(spec_)) {
    if (catalog_ && cursor->has_summary()) summarized_.push_back({cursors_.size(), cursor.get(), dimensions});
    read(std::move(cursor), dimensions);
  }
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
  const auto work = [this] {
    return records_read_ * widener_.inputs().size() + schedule_.work() +
           (summaries_ ? summaries_->work() : 0);
  };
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

bool Scan::read_summaries() {
  if (summarized_.empty() || summarized_.back().place + 1 != cursors_.size()) return false;
  if (!summaries_) summaries_.emplace(members_, event_time_, is_limited_, *catalog_);
  if (!summaries_->read(*summarized_.back().stored, summarized_.back().dimensions)) summarized_.pop_back();
  return true;
}

void Scan::read_batch() {
  if (read_summaries()) return;
  std::optional<Batch> batch = cursors_.back()->next();
  if (!batch) return cursors_.pop_back();
  if (batch->rows == 0) return;
  records_read_ += batch->rows;
  for (const Member& member : widener_.has_given_up_any() ? std::span(members_) : std::span<Member>()) {
    if (member.filler && widener_.has_given_up(member.filler->compiled_set().attributes))
      member.filler->mark_slow();
  }
  const TimeRange extent = intersection(cursors_.back()->extent(), spec_.time);
  if (members_.size() < kSortingSetsMin)
    return schedule_.begin(Buckets::unsorted(std::move(*batch), widener_.inputs(), extent));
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
  schedule_.begin(Buckets::sorted(std::exchange(waiting_, {}), widener_.inputs(), waiting_extent_,
                                  input_of_column(event_time_), fillers));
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
