#include "consensus/raft/group_log.h"

#include "base/codec.h"
#include "base/prefetch.h"

namespace millrace::consensus {
namespace {

// What an entry costs beyond its data, so that limits in bytes also bound floods of tiny entries.
constexpr uint64_t kEntryOverheadBytes = 64;

}  // namespace

GroupLog::GroupLog(Ballot ballot, Base base) : ballot_(std::move(ballot)) {
  reset(std::move(base));
  state_changed_ = was_reset_ = false;
}

void GroupLog::set_term(Term term) {
  ballot_.term = term;
  set_vote({});
}

void GroupLog::set_vote(Address candidate) {
  ballot_.vote = std::move(candidate);
  state_changed_ = true;
}

void GroupLog::raise_floor(EntryId floor) {
  if (floor <= ballot_.floor) return;
  ballot_.floor = floor;
  state_changed_ = true;
}

void GroupLog::set_lapse(uint64_t lapse) {
  ballot_.lapse = lapse;
  state_changed_ = true;
}

void GroupLog::note_admission() {
  ballot_.was_admitted = true;
  state_changed_ = true;
}

const GroupLog::Slot& GroupLog::slot(LogIndex index) const {
  invariant(index > base_.last.index && index <= last_index(), "the log holds the entry");
  // From the end, near which most are sought: that spares a look at the table of blocks.
  return *(slots_.end() - static_cast<ptrdiff_t>(last_index() - index + 1));
}

void GroupLog::prefetch_end() const {
  if (slots_.size() >= 2) prefetch_bytes(&slots_.end()[-2], 3 * sizeof(Slot));
}

EntryId GroupLog::id_at(LogIndex index) const {
  return index == base_.last.index ? base_.last : EntryId{at(index).term, index};
}

bool GroupLog::holds(EntryId id) const {
  return id.index >= base_.last.index && id.index <= last_index() && id_at(id.index) == id;
}

uint64_t GroupLog::bytes_through(LogIndex index) const {
  index = std::min(index, last_index());
  return index <= base_.last.index ? base_bytes_ : slot(index).bytes_through;
}

uint64_t GroupLog::bytes_between(LogIndex after, LogIndex through) const {
  return after >= through ? 0 : bytes_through(through) - bytes_through(after);
}

LogIndex GroupLog::batch_end(LogIndex first, LogIndex last, uint64_t bytes_max) const {
  LogIndex end = first;
  while (end < last && bytes_between(first - 1, end + 1) <= bytes_max) ++end;
  return end;
}

LogIndex GroupLog::last_command_through(LogIndex index) const {
  for (; index > base_.last.index; --index) {
    if (at(index).kind == Entry::Kind::kCommand) return index;
  }
  return base_.last_command;
}

const Membership& GroupLog::members_at(LogIndex index) const {
  const auto after = memberships_.upper_bound(index);
  return after == memberships_.begin() ? base_.members : std::prev(after)->second;
}

LogIndex GroupLog::last_membership_index() const {
  return memberships_.empty() ? base_.last.index : memberships_.rbegin()->first;
}

void GroupLog::push(Entry entry, Place place) {
  if (entry.kind == Entry::Kind::kMembership) {
    memberships_[last_index() + 1] = from_stored<Membership>(entry.data);
  }
  slots_.push_back({std::move(entry), place, bytes_through(last_index()) + place.size + kEntryOverheadBytes});
}

LogIndex GroupLog::append(Entry entry) {
  const Place unwritten{.size = static_cast<uint32_t>(entry.data.size())};
  push(std::move(entry), unwritten);
  return last_index();
}

void GroupLog::restore(Entry entry, Place place) {
  push(std::move(entry), place);
  written_ = synced_ = last_index();
  evict_through(synced_);
}

void GroupLog::truncate_from(LogIndex index) {
  invariant(index > base_.last.index && index <= last_index(), "truncation is inside the log");
  slots_.resize(index - base_.last.index - 1);
  memberships_.erase(memberships_.lower_bound(index), memberships_.end());
  first_in_memory_ = std::min(first_in_memory_, index);
  for (LogIndex* mark : {&commit_, &written_, &synced_}) *mark = std::min(*mark, index - 1);
}

void GroupLog::compact_through(LogIndex index) {
  if (index <= base_.last.index) return;
  invariant(index <= commit_ && index <= synced_, "only committed, synced entries are compacted");
  Base base{id_at(index), last_command_through(index), members_at(index)};
  base_bytes_ = bytes_through(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - base_.last.index));
  memberships_.erase(memberships_.begin(), memberships_.upper_bound(index));
  first_in_memory_ = std::max(first_in_memory_, index + 1);
  base_ = std::move(base);
}

void GroupLog::reset(Base base) {
  base_ = std::move(base);
  slots_.clear();
  memberships_.clear();
  commit_ = written_ = synced_ = base_.last.index;
  first_in_memory_ = base_.last.index + 1;
  state_changed_ = was_reset_ = true;
}

void GroupLog::evict_through(LogIndex index) {
  for (; first_in_memory_ <= std::min(index, synced_); ++first_in_memory_) {
    slots_[first_in_memory_ - base_.last.index - 1].entry.data = {};
  }
}

bool GroupLog::mark_state_written() {
  state_in_flight_ = std::exchange(state_changed_, false);
  return std::exchange(was_reset_, false);
}

void GroupLog::mark_entry_written(Place place) { move(++written_, place); }

void GroupLog::mark_synced() {
  state_in_flight_ = false;
  synced_ = written_;
}

}  // namespace millrace::consensus
