#include "partition/replica/leader.h"

#include <algorithm>

namespace millrace::partition {
namespace {

using lsm::Verdict;

// A part that has had no room for this long is answered as unacknowledged. One that has been searched for is
// kept for as long as any sender waits, since sending it again would repeat the search.
constexpr Duration kWaitMax = 2s;
constexpr Duration kSearchedWaitMax = 30s;
constexpr size_t kEntryBytesMax = 16 << 20;
// Panes are sealed up to a slide ahead of their windows, and mergers may be behind.
constexpr Duration kSealingMargin = 1min;

Part take_unknown(Part& part) {
  const auto verdicts =
      std::span(part.write->verdicts).subspan(part.write->rows.first_row(part.frame), part.packed().rows());
  if (std::memchr(verdicts.data(), std::to_underlying(Verdict::kUnknown), verdicts.size()) == nullptr)
    return {};
  return part.split_off(
      [&write = *part.write](uint32_t row) { return write.verdicts[row] == Verdict::kUnknown; });
}

void set_aside(const Part& part, AsideWriter& aside) {
  const Write& write = *part.write;
  BorrowedRow record;
  for (const uint32_t row : part.rows) {
    const Outcome outcome = write.outcomes.of_rows[row];
    if (!is_set_aside(outcome)) continue;
    part.packed().load(row - write.rows.first_row(part.frame), write.types, record);
    if (outcome == Outcome::kInvalid) {
      aside.add_unparsed(record.cells[0].text, write.feeds[row]);
    } else {
      const std::string_view spellings = write.spellings[row];
      const bool is_restored = write.aside_as && !spellings.empty();
      aside.add_record(record.as_batch(write.types), 0, outcome, write.feeds[row], write.rows.reading,
                       spellings, is_restored ? std::optional(spellings.substr(1)) : std::nullopt);
    }
  }
}

// The parts' rows, in order.
Batch unpack(std::span<const Part> parts, std::span<const Type> types) {
  std::vector<RowFrame> frames;
  Rows rows;
  for (uint32_t first = 0; const Part& part : parts) {
    for (const uint32_t row : part.rows) rows.push_back(first + row - part.write->rows.first_row(part.frame));
    first += frames.emplace_back(part.packed()).rows();
  }
  return unpack_frames(frames, types).take(rows);
}

}  // namespace

Leader::Leader(TableContext& context, consensus::Group& group, Store& store)
    : context_(context),
      group_(group),
      store_(store),
      header_(store.header()),
      on_beat_(std::make_shared<Callback>([this] { propose(); })) {
  header_.changes = {};
  if (group.term() < header_.led_in + consensus::kTermsSkippedInDoubt) header_.led_in = group.term();
  follow_table();
}

Leader::~Leader() { store_.records().discard_staged(); }

void Leader::submit(Part part) {
  if (part.write->earliest < context_.settled_before) {
    // Searching now, rather than when the beat finds the need, saves these rows a second wait.
    Write& write = *part.write;
    part.sifted = store_.records().sift(write.rows, part.rows, write.verdicts);
    search_later(take_unknown(part));
  }
  if (part.rows.empty()) return;
  waiting_.push_back(std::move(part));
  request_beat();
}

void Leader::follow_clock() {
  const ClockState& marks = context_.clock->reading().marks;
  follow_retention(marks);
  if (marks.restatements_issued() > header_.restated) {
    amend([&](PartitionState& header) {
      header.restated = marks.restatements_issued();
      if (!marks.restatements.losses.empty()) header.last_loss = marks.restatements.losses.back().number;
    });
  }
  const Timestamp seal = is_in_doubt() ? header_.seal : marks.seal();
  if (seal <= header_.seal && marks.cutoff <= header_.cutoff &&
      marks.expiring_before <= header_.expiring_before)
    return;
  amend([&](PartitionState& header) {
    header.seal = std::max(header.seal, seal);
    header.cutoff = std::max(header.cutoff, marks.cutoff);
    header.expiring_before = std::max(header.expiring_before, marks.expiring_before);
    std::erase_if(header.moved,
                  [&](const Moved& moved) { return moved.set_aside_through < header.aside_cutoff(); });
  });
}

void Leader::end_doubt(Timestamp seal_of_clock) {
  if (seal_of_clock > header_.seal) doubted_ = {header_.seal, seal_of_clock};
  amend([&](PartitionState& header) {
    header.led_in = group_.term();
    header.seal = std::max(header.seal, seal_of_clock);
  });
  follow_clock();
}

void Leader::follow_table() {
  if (context_.table->epoch > header_.epoch)
    amend([&](PartitionState& header) { header.epoch = context_.table->epoch; });
  follow_clock();
}

// The cutoff of `marks` must be logged in the same entry.
void Leader::follow_retention(const ClockState& marks) {
  const TableDef& table = *context_.table;
  if (table.epoch < header_.epoch) return;
  const std::optional<Duration> retention = table.options.retention;
  if (marks.retention_epoch < table.epoch) {
    if (retention.value_or(Duration::max()) < header_.retention.value_or(Duration::max()))
      amend([&](PartitionState& header) { header.retention = retention; });
  } else if (header_.retention_epoch != table.epoch || header_.retention != retention) {
    amend([&](PartitionState& header) {
      header.retention = retention;
      header.retention_epoch = table.epoch;
    });
  }
}

void Leader::amend(const std::function<void(PartitionState&)>& change) {
  change(header_);
  header_changed_ = true;
  request_beat();
}

void Leader::request_beat() {
  if (!std::exchange(beat_requested_, true)) context_.group_commit.at_next_beat(on_beat_);
}

Timestamp Leader::expired_before(Timestamp now) const {
  // A window is saved however old it is, since its records may outlast the retention.
  if (context_.table->rollup) return header_.cutoff;
  const ClockState& marks = context_.clock->reading().marks;
  return std::max({header_.cutoff, marks.rollups.frozen_before(marks.cutoff, context_.window_ends),
                   header_.retention ? now - *header_.retention : kBeginningOfTime});
}

Timestamp Leader::late_before(const Write& write) const {
  const TableOptions& options = context_.table->options;
  const bool is_limited = options.allowed_lateness && !write.restated && header_.seal > kBeginningOfTime;
  return std::max(options.frozen_before.value_or(kBeginningOfTime),
                  is_limited ? header_.seal - *options.allowed_lateness : kBeginningOfTime);
}

Timestamp Leader::unchanged_before() const {
  const uint32_t known = context_.clock->reading().marks.restatements_done();
  Timestamp before = std::min(store_.header().changes.earliest_after(known),
                              expired_before(context_.clock->time().earliest));
  for (const Proposal& proposal : proposals_) before = std::min(before, proposal.earliest_change);
  return before;
}

// Returns Entry::changes.
Bytes Leader::note_changes(const LateRows& late) {
  if (late.empty() && !doubted_) return {};
  header_changed_ = true;
  const bool has_views = context_.window_size > 0s;
  const Timestamp needed_from = has_views ? header_.seal - context_.window_size - kSealingMargin : kEndOfTime;
  LoggedChanges logged = late.logged(++header_.change_count, store_.records().shape().types, needed_from,
                                     has_views && !store_.change_log().is_half_full());
  if (const std::optional<TimeRange> doubted = std::exchange(doubted_, std::nullopt)) {
    logged.marked.push_back(*doubted);
    logged.changes.push_back({*doubted, doubted->end});
    coalesce(logged.changes, PartitionState::kChangeLimits.changes_per_entry);
  }
  return to_bytes(logged);
}

void Leader::propose() {
  beat_requested_ = false;
  store_.records().prefetch();
  if (!group_.leading()) return;

  const ClusterTime time = context_.clock->time();
  const Timestamp now = time.earliest;
  const Duration ahead = context_.table->options.max_ahead + 1us;
  const Limits limits{expired_before(now), time.earliest + ahead, time.latest + ahead};
  // After a loss was accepted, the log may end before the trees do. They would take new rows at those
  // positions for ones that they hold, so entries without rows fill the gap.
  const bool in_gap = group_.next_index() <= store_.seen_through();
  if (in_gap) amend([](PartitionState& /*unchanged*/) {});
  // What is acknowledged must be on two disks, also after a recovery.
  const bool can_take =
      !in_gap && context_.scheduler.has_room() && group_.has_room() && !group_.is_alone() && time.is_known();

  std::vector<Part> taken = can_take ? take_waiting() : std::vector<Part>();
  Proposal proposal{group_.next_index()};
  const Bytes records = admit(proposal.index, taken, limits);
  std::optional<AsideWriter> aside;
  LateRows late(header_.seal);
  proposal.pending_outcome_sets.reserve(taken.size());
  for (Part& part : taken) {
    search_later(take_unknown(part));
    if (part.rows.empty()) continue;
    if (!decide(part, limits)) {
      if (!aside)
        aside.emplace(*context_.table, std::max(now, header_.aside_cutoff()), header_.last_aside_at);
      set_aside(part, *aside);
    }
    late.add(part);
    proposal.pending_outcome_sets.emplace_back(std::move(part));
  }
  if (!waiting_.empty()) {
    std::erase_if(waiting_, [&](const Part& part) {
      return !can_take &&
             context_.runtime.now() - part.arrived_at > (part.searched ? kSearchedWaitMax : kWaitMax);
    });
    retry_ = context_.runtime.after(can_take ? 0ms : 5ms, [this] { request_beat(); });
  }
  if (proposal.pending_outcome_sets.empty() && !header_changed_) return;
  if (group_.is_exhausted()) {
    retry_ = context_.runtime.after(100ms, [this] { request_beat(); });
    return;
  }

  proposal.entry.changes = note_changes(late);
  proposal.earliest_change = late.earliest();
  // Even if every row is a duplicate there is an entry, so that only a majority can answer.
  if (std::exchange(header_changed_, false) || aside) proposal.entry.header = to_stored(header_);
  if (aside) proposal.entry.aside = to_bytes(aside->finish());
  group_.propose(
      to_bytes(Entry{proposal.entry.header, records, proposal.entry.aside, proposal.entry.changes}));
  proposals_.push_back(std::move(proposal));
}

std::vector<Part> Leader::take_waiting() {
  auto end = waiting_.begin();
  for (size_t bytes = 0; end != waiting_.end() && bytes < kEntryBytesMax; ++end)
    bytes += end->entry_bytes_max();
  std::vector<Part> taken(std::make_move_iterator(waiting_.begin()), std::make_move_iterator(end));
  waiting_.erase(waiting_.begin(), end);
  std::erase_if(taken, [&](const Part& part) {
    if (part.write->epoch >= header_.epoch) return false;
    part.write->outcomes.epoch = std::max(part.write->outcomes.epoch, header_.epoch);
    return true;
  });
  return taken;
}

Bytes Leader::admit(consensus::LogIndex index, std::span<const Part> parts, const Limits& limits) {
  std::vector<lsm::Offer> offers;
  offers.reserve(parts.size());
  for (const Part& part : parts) {
    Write& write = *part.write;
    if (write.aside_as) continue;
    Part undecided = part;
    if (write.earliest < limits.expired_before) {
      const auto is_expired = [&](uint32_t row) {
        return write.rows.times()[row] < micros(limits.expired_before);
      };
      for (const uint32_t row : undecided.split_off(is_expired).rows) write.verdicts[row] = Verdict::kAbsent;
    }
    if (part.searched)
      undecided.split_off([&](uint32_t row) { return write.verdicts[row] != Verdict::kAbsent; });
    const lsm::AdmitRules rules{{std::max(late_before(write), limits.expired_before), limits.saved_before},
                                part.searched ? part.searched : part.sifted};
    offers.push_back({&write.rows, part.frame, undecided.rows, rules, write.verdicts});
  }
  return store_.records().admit(index, offers);
}

bool Leader::decide(const Part& part, const Limits& limits) {
  Write& write = *part.write;
  const RowSpan rows = part.rows;
  Outcome* const outcomes = write.outcomes.of_rows.data();
  if (write.aside_as) {
    for (const uint32_t row : rows) outcomes[row] = *write.aside_as;
    return false;
  }
  bool all_kept = true;
  const auto outcome = [&](Verdict verdict, uint32_t row) {
    if (verdict == Verdict::kInserted) [[likely]]
      return Outcome::kSaved;
    if (verdict == Verdict::kSame) return Outcome::kDuplicate;
    const Timestamp time = timestamp(write.rows.times()[row]);
    const bool within_limits = time >= limits.expired_before && time < limits.saved_before;
    if (verdict == Verdict::kAbsent && time >= limits.saved_before && time < limits.future_from)
      return Outcome::kUnacknowledged;
    all_kept = false;
    if (verdict == Verdict::kDifferent) return Outcome::kConflict;
    if (within_limits) return Outcome::kLate;
    return time < limits.expired_before ? Outcome::kExpired : Outcome::kFuture;
  };
  const Verdict* const verdicts = write.verdicts.data();
  for (const uint32_t row : rows) outcomes[row] = outcome(verdicts[row], row);
  return all_kept;
}

void Leader::commit(consensus::LogIndex index) {
  invariant(!proposals_.empty() && proposals_.front().index == index, "a leader applies what it proposed");
  Proposal proposal = std::move(proposals_.front());
  proposals_.pop_front();
  store_.commit(index, proposal.entry, context_.runtime.now());
  for (PendingOutcomes& pending_outcomes : proposal.pending_outcome_sets) pending_outcomes.keep();
}

void Leader::search_later(Part part) {
  if (part.rows.empty()) return;
  unsearched_.push_back(std::move(part));
  if (!std::exchange(searching_, true)) tasks_.spawn(search_components());
}

Task<> Leader::search_components() {
  while (!unsearched_.empty()) {
    const std::shared_ptr<void> delaying_beat = context_.group_commit.delay_beat();
    std::vector<Part> parts = std::exchange(unsearched_, {});
    const lsm::Snapshot snapshot = store_.records().disk_snapshot();
    // One search for all, so that the longer the queue, the more rows share each block that is read.
    auto search = [snapshot, rows = unpack(parts, store_.records().shape().types),
                   readings = readings_of(parts)] { return snapshot.find(rows, readings); };

    std::vector<Verdict> found;
    try {
      found = co_await offload(context_.runtime, Priority::kIntake, std::move(search));
    } catch (const Error&) {
      continue;  // The senders will try again: with the next leader, if the tree has found damage.
    }
    auto next = found.begin();
    for (Part& part : parts) {
      for (const uint32_t row : part.rows) part.write->verdicts[row] = *next++;
      part.searched = snapshot.generation();
      waiting_.push_back(std::move(part));
    }
    request_beat();
  }
  searching_ = false;
}

}  // namespace millrace::partition
