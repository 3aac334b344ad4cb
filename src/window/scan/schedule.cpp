#include "window/scan/schedule.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/bugs.h"
#include "base/exertion.h"

namespace millrace::window {
namespace {

constexpr size_t kPageRowsMax = 16'384;
constexpr uint64_t kPagesPerWeighing = 16;
constexpr size_t kPageGrowth = 8;
constexpr size_t kPageRowsMin = 256;
// Dear sets can be told from others only after two pages, and nothing is decided during a task. So costly
// pages are kept short.
constexpr uint64_t kPageWorkMax = 96 << 20;
constexpr Duration kPageTimeMax = 100ms;

std::vector<expr::Expr> computed_strings(std::span<const Member> members) {
  std::vector<expr::Expr> strings;
  boost::unordered_flat_set<expr::Formula> seen;
  for (const Member& member : members) {
    for (const expr::Formula& string : member.filler->compiled_set().computed_strings) {
      if (seen.insert(string).second) strings.push_back(string.expr());
    }
  }
  return strings;
}

size_t filled_bytes(const SharedTask& task) {
  size_t bytes = 0;
  for (const Output& output : task.outputs())
    bytes += output.member->filler ? output.member->filler->memory_bytes() : 0;
  return bytes;
}

}  // namespace

Schedule::Schedule(std::span<Member> members, uint32_t event_time, bool is_limited, size_t cell_bytes_max)
    : members_(members),
      event_time_(event_time),
      is_limited_(is_limited),
      cell_bytes_max_(cell_bytes_max),
      cutter_(computed_strings(members)) {}

void Schedule::begin(Buckets buckets) {
  lot_.emplace(std::move(buckets));
  plan_tasks(lot_->buckets, members_, lot_->plan);
}

void Schedule::advance(uint64_t work_max, size_t bytes_max) {
  const uint64_t enough = work_ + work_max;
  growth_ = 0;
  lap();
  page_time_ -= processor_time();
  while (lot_ && work_ < enough && std::cmp_less(growth_, bytes_max)) {
    Lot& lot = *lot_;
    const bool is_through = lot.next_row == lot.buckets.size();
    if (lot.tasks_left > 0) {
      run_task();
    } else if (lot.roll_ups_left > 0) {
      roll_up(lot.plan.shared[--lot.roll_ups_left]);
    } else if (lot.rolled_up_rows < lot.next_row && (is_through || lot.cell_bytes > cell_bytes_max_)) {
      lot.rolled_up_rows = lot.next_row;
      lot.roll_ups_left = lot.plan.shared.size();
    } else {
      is_through ? end_lot() : turn_page();
    }
  }
  page_time_ += processor_time();
  if (lot_) std::ranges::for_each(lot_->plan.shared, &SharedTask::charge_members);
}

void Schedule::turn_page() {
  Lot& lot = *lot_;
  const size_t left = lot.buckets.rows_in_chunk_from(lot.next_row);
  const Duration now = processor_time();
  const Duration time = std::exchange(page_time_, -now) + now;
  const uint64_t work = work_ - std::exchange(work_before_page_, work_);
  page_rows_ =
      std::clamp(std::min<size_t>({kPageGrowth * page_rows_, page_.size() * kPageWorkMax / (work + 1),
                                   page_.size() * kPageTimeMax / (time + 1us)}),
                 kPageRowsMin, kPageRowsMax);
  largest_page_ = std::max(largest_page_, page_.size());
  // Weighing a sheet visits all that it has computed.
  if (page_.number() % kPagesPerWeighing == 1)
    rows_that_fit_ = std::max<size_t>(largest_page_ * cell_bytes_max_ / (page_.sheet.memory_bytes() + 1),
                                      4 * kPageRowsMin);
  size_t rows = std::min(page_rows_, rows_that_fit_);
  if (left < rows + 2 * kPageRowsMin) rows = left;
  page_.turn_to(lot.buckets, lot.next_row, rows, event_time_);
  if (const size_t fit = cutter_.rows_that_fit(page_.sheet.batch()); fit < page_.size())
    page_.turn_to(lot.buckets, lot.next_row, fit, event_time_);
  lot.next_row += page_.size();
  lot.tasks_left = lot.plan.shared.size() + lot.plan.own.size();
  order_ = records_[1] < records_[0] ? 1 : 0;
  records_[order_] += page_.size();
  if (lot.is_repeated) {
    for (const OwnTask& task : lot.plan.own) task.member->records[order_] += page_.size();
  } else {
    for (Member& member : members_) member.records[order_] += member.lacks_rows_from ? 0 : page_.size();
  }
  lap();
}

void Schedule::run_task() {
  TaskPlan& plan = lot_->plan;
  const size_t left = --lot_->tasks_left;
  const size_t next = order_ == 1 ? left : plan.shared.size() + plan.own.size() - 1 - left;
  next < plan.own.size() ? run(plan.own[next]) : run(plan.shared[next - plan.own.size()]);
}

void Schedule::run(SharedTask& task) {
  if (!page_.select(task.coverage()) || task.has_failed) return;
  const size_t bytes_before = task.memory_bytes();
  const size_t units = shared_units_for(page_.size());
  const WorkLimit limit(units);
  uint64_t work = 0;
  try {
    work = task.run(page_);
  } catch (const Error&) {
    give_up(task);
  } catch (const std::logic_error&) {
    if (!survives_bugs()) throw;
    give_up(task);  // The set whose bug it is meets it again by itself.
  } catch (const Interrupted& interrupted) {
    if (!interrupted.is_by(limit)) throw;
    give_up(task);
  }
  lot_->cell_bytes += task.memory_bytes() - bytes_before;
  growth_ += task.memory_bytes() - bytes_before;
  work += units - std::max<int64_t>(limit.units_left(), 0);
  work_ += work;
  task.note(order_, lap(), work);
}

void Schedule::give_up(SharedTask& task) {
  task.has_failed = true;
  for (const Output& output : task.outputs()) {
    Member& member = *output.member;
    if (!member.takes_from_tasks()) continue;
    member.lacks_rows_from = lot_->rolled_up_rows;
    for (const expr::Formula& input : output.branch().inputs) {
      if (page_.sheet.has_thrown(input)) member.filler->compiled_set().has_failing_input = true;
    }
  }
}

void Schedule::run(OwnTask& task) {
  Filler* const filler = task.member->filler.get();
  if (filler == nullptr || page_.first_row() + page_.size() <= task.first_row) return;
  filler->note_records(page_.size());
  if (!page_.select(task.coverage)) return;
  if (task.first_row > page_.first_row()) page_.rows.remove(0, task.first_row - page_.first_row());
  const size_t bytes_before = filler->memory_bytes();
  const uint64_t work_before = filler->work();
  filler->add({page_.sheet, page_.extent(), event_time_, is_limited_}, page_.rows, task.branches);
  growth_ += filler->memory_bytes() - bytes_before;
  const uint64_t work = page_.size() + filler->work() - work_before;
  work_ += work;
  task.member->work += work;
  task.member->time[order_] += lap();
}

void Schedule::roll_up(SharedTask& task) {
  lot_->cell_bytes -= task.memory_bytes();
  growth_ -= task.memory_bytes() + filled_bytes(task);
  const uint64_t work = task.roll_up(scratch_);
  work_ += work;
  for (const auto time = lap(); const size_t order : {0, 1}) task.note(order, time / 2, work / 2);
  growth_ += filled_bytes(task);
}

Schedule::Clock::duration Schedule::lap() {
  const Clock::time_point now = Clock::now();
  return now - std::exchange(lap_began_, now);
}

// Unless some sets must go over its records again.
void Schedule::end_lot() {
  Lot& lot = *lot_;
  std::ranges::for_each(lot.plan.shared, &SharedTask::charge_members);
  lot.plan.shared.clear();
  lot.plan.groupings.clear();
  lot.plan.own.clear();
  lot.is_repeated = true;
  for (Member& member : members_) {
    const std::optional<uint32_t> first_row = std::exchange(member.lacks_rows_from, {});
    if (!first_row) continue;
    lot.plan.own.push_back({&member, member.shared_branches, all_combinations(lot.buckets), *first_row});
    lot.next_row = std::min(lot.next_row, *first_row);
  }
  if (lot.plan.own.empty()) return lot_.reset();
  // The pages so far say nothing of what these sets cost.
  page_rows_ = 0;
}

size_t Schedule::memory_bytes() const {
  size_t bytes = page_.sheet.memory_bytes() + scratch_.memory_bytes();
  if (!lot_) return bytes;
  for (const Grouping& grouping : lot_->plan.groupings) bytes += grouping.memory_bytes();
  return bytes + lot_->buckets.memory_bytes() + lot_->plan.bytes + lot_->cell_bytes;
}

}  // namespace millrace::window
