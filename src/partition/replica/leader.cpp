#include "partition/replica/leader.h"

#include <algorithm>

#include "base/finalized.h"
#include "base/unexpected.h"
#include "lsm/rows/keys.h"
#include "lsm/rows/logged_rows.h"
#include "partition/replica/colocated_leaders.h"

namespace millrace::partition {
namespace {

using lsm::Verdict;

// A part that has had no room for this long is answered as unacknowledged. One that has been searched for is
// kept for as long as any sender waits, since sending it again would repeat the search.
constexpr Duration kWaitMax = 2s;
constexpr Duration kSearchedWaitMax = 30s;
// A leader that has committed nothing for this long is stalled. It is just short of a sender's patience.
constexpr Duration kStalledAfter = 7s;
constexpr Duration kEditWatchPeriod = 250ms;
constexpr size_t kEntryBytesMax = 4 << 20;  // A replay holds several copies, on however small a node.
// What one search can find of stored records: as findings, as rows to set aside, and in their entry.
constexpr size_t kCopyingBytes = 16 << 20;
constexpr size_t kLargeCopiesBytes = 1 << 20;
// The beat does not wait for a longer search, which would probably miss it anyway.
constexpr size_t kAwaitedSearchRowsMax = 1024;
// Such a search takes about a millisecond, unless it waits for the disk.
constexpr size_t kBatchedSearchRowsMax = 64;
// Without versions a search is for the odd straggler or repeat, for which all other rows should not wait
// long.
constexpr Duration kAwaitedWithoutVersions = 3ms;
// Panes are sealed up to a slide ahead of their windows, and mergers may be behind.
constexpr Duration kSealingMargin = 1min;
constexpr Duration kAsideExpiryStep = 10s;

void set_aside(const Part& part, const Eraser& eraser, AsideWriter& aside) {
  Write& write = *part.write;
  if (write.replacements) return;
  BorrowedRow record;
  for (const uint32_t row : part.rows) {
    const Outcome outcome = write.outcomes.of_rows[row];
    if (!is_set_aside(outcome) || (outcome == Outcome::kConflict && !write.on_conflict.sets_aside)) continue;
    part.packed().load(row - write.rows.first_row(part.frame), write.types, record);
    if (outcome == Outcome::kInvalid && eraser.has_erased(record.cells[0].text)) {
      write.outcomes.of_rows[row] = Outcome::kErased;
    } else if (outcome == Outcome::kInvalid) {
      aside.add_unparsed(record.cells[0].text, write.feeds[row], write.spellings[row]);
    } else {
      const std::string_view spellings = write.spellings[row];
      const bool is_restored = write.aside_as && !spellings.empty();
      aside.add_record(record.as_batch(write.types), 0, outcome, write.feeds[row], write.rows.reading,
                       spellings, is_restored ? std::optional(spellings.substr(1)) : std::nullopt);
    }
  }
}

// An entry names no layout, so each replica fills in Change::dimension.
Bytes encoded(const LoggedChanges& logged) {
  Buffer out;
  out.set_layout(kUnmarkedLayout);
  encode(out, logged);
  return out.share();
}

Timestamp time_without_leaps(const ClockReading& clock) { return clock.confirmed_time + clock.set_back; }

}  // namespace

// Any of its rows may need a search.
TableContext TableContext::for_dimension() const {
  return {runtime,     router,           scheduler, transport, admission_queue, group_commit,
          change_logs, dimension_copies, nullptr,   clock,     std::nullopt,    kEndOfTime};
}

Leader::Leader(TableContext& context, consensus::Group& group, Store& store, ColocatedLeaders* through)
    : context_(context),
      group_(group),
      store_(store),
      header_(store.header()),
      on_beat_(std::make_shared<Callback>([this] { propose(); })),
      through_(through),
      colocated_(std::make_unique<ColocatedLeaders>(*this)) {
  header_.changes = {};
  header_.rejoined = {};
  if (group.term() < header_.led_in + consensus::kTermsSkippedInDoubt) header_.led_in = group.term();
  if (is_in_doubt()) header_.doubted_in = group.term();
  if (through == nullptr) store_.set_changes_taken_through(0);
  follow_table();
}

Leader::~Leader() {
  store_.records().discard_staged();
  store_.set_changes_taken_through(ChangeLog::kAll);
}

Leader* Leader::of(TableId table) { return table == context_.table->id ? this : colocated_->find(table); }

bool Leader::is_stalled() const {
  if (through_ != nullptr) return through_->is_stalled();
  const bool lacks_disk = group_.lives_on_reserve() || !context_.scheduler.has_disk_room();
  // Saved windows go on into the reserve.
  return (lacks_disk && !context_.table->rollup) || group_.is_exhausted() || group_.is_alone() ||
         !context_.clock->time().is_known() ||
         (!proposals_.empty() && context_.runtime.now() - commit_awaited_since_ >= kStalledAfter);
}

// Runs for as long as this leader holds edits. Those that it has logged are answered as in doubt.
void Leader::watch_edits() {
  if (edit_watch_) return;
  edit_watch_ = context_.runtime.after(kEditWatchPeriod, [this] {
    edit_watch_ = nullptr;
    const bool has_stalled = is_stalled();
    bool holds_edits = false;
    const auto must_drop = [&](const Part& part) {
      holds_edits |= part.write->replacements.has_value();
      return has_stalled && part.write->replacements;
    };
    std::erase_if(waiting_, must_drop);
    corrections_.drop_if(must_drop);
    // An entry that was logged just before the disks filled is still committed, from their reserve.
    const bool is_overdue = context_.runtime.now() - commit_awaited_since_ >= kStalledAfter;
    for (Proposal& proposal : proposals_) {
      for (PendingOutcomes& outcomes : proposal.pending_outcome_sets) {
        holds_edits |= outcomes.are_of_edits();
        if (is_overdue && outcomes.are_of_edits()) outcomes.take_back();
      }
    }
    if (holds_edits || searching_) watch_edits();
  });
}

void Leader::submit(Part part) {
  if (part.write->replacements) {
    if (is_stalled()) return;
    watch_edits();
  }
  eraser_.screen(part);
  if (part.write->earliest < context_.settled_before) {
    // Searching now, rather than when the beat finds the need, saves these rows a second wait.
    Write& write = *part.write;
    part.sifted = store_.records().sift(write.rows, part.rows, write.verdicts);
    search_later(part.take_unknown());
  }
  if (part.rows.empty()) return;
  waiting_.push_back(std::move(part));
  request_beat();
}

// It has no time of its own, but what it has set aside expires with its table's.
void Leader::follow_clock_as_colocated() {
  const Timestamp expiring_before = context_.clock->reading().marks.expiring_before;
  if (expiring_before > header_.expiring_before + kAsideExpiryStep &&
      header_.last_aside_at > header_.aside_cutoff())
    amend([&](PartitionState& header) { header.expiring_before = expiring_before; });
  if (header_.retention_epoch != header_.epoch)
    amend([](PartitionState& header) { header.retention_epoch = header.epoch; });
}

void Leader::follow_clock() {
  settle_aside_stamps();
  eraser_.follow_clock();
  if (through_ != nullptr) return follow_clock_as_colocated();
  colocated_->follow();
  const ClockState& marks = context_.clock->reading().marks;
  follow_retention(marks);
  if (marks.restatements_issued() > header_.restated) {
    amend([&](PartitionState& header) {
      header.restated = marks.restatements_issued();
      if (!marks.restatements.losses.empty()) header.last_loss = marks.restatements.losses.back().number;
    });
  }
  // A change of a dimension that was taken in open time must take effect in it.
  const bool awaits_dimension = context_.table->options.allowed_lateness &&
                                TimeRange{header_.seal, marks.seal()}.contains(colocated_->pending_from());
  const Timestamp seal = is_in_doubt() || awaits_dimension ? header_.seal : marks.seal();
  // Only what was set aside goes by that mark.
  const bool may_expire = marks.expiring_before > header_.expiring_before &&
                          header_.last_aside_at > kBeginningOfTime &&
                          header_.last_aside_at >= header_.aside_cutoff();
  const bool has_cutoff = marks.cutoff <= header_.shown_from() && marks.kept_from() <= header_.cutoff;
  if (seal <= header_.seal && has_cutoff && !may_expire) return;
  amend([&](PartitionState& header) {
    header.seal = std::max(header.seal, seal);
    header.cutoff = std::max(header.cutoff, marks.kept_from());
    if (marks.cutoff > header.shown_from()) header.hidden_before = marks.cutoff;
    header.expiring_before = std::max(header.expiring_before, marks.expiring_before);
    std::erase_if(header.moved,
                  [&](const Moved& moved) { return moved.set_aside_through < header.aside_cutoff(); });
  });
  hurry_seal(awaited_seal_);
}

void Leader::hurry_seal(Timestamp seal) {
  if (seal > proposed_seal_) awaited_seal_ = std::min(awaited_seal_, seal);
  if (header_.seal < awaited_seal_) return;
  awaited_seal_ = kEndOfTime;
  context_.group_commit.beat_now();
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

Limits Leader::limits_at(ClusterTime time) const {
  const TableDef& table = *context_.table;
  if (!table.valid_from)
    return Limits::of_table(table, header_, context_.clock->reading().marks, context_.window_ends, time);
  return Limits::of_dimension(
      table,
      through_ != nullptr ? through_->limits_at(time) : Limits{.frozen_before = context_.closed_before},
      time);
}

Timestamp Leader::unchanged_before() const {
  const uint32_t known = context_.clock->reading().marks.restatements_done();
  Timestamp before = std::min(store_.header().changes.holds_from_after(known),
                              limits_at(context_.clock->time()).expired_before);
  for (const Proposal& proposal : proposals_) before = std::min(before, proposal.earliest_change);
  return before;
}

bool Leader::has_uncommitted_changes() const {
  return std::ranges::any_of(proposals_,
                             [&](const Proposal& one) { return one.earliest_change < header_.seal; });
}

std::optional<consensus::LogIndex> Leader::follow_small_dimensions(std::span<const TableId> awaited) {
  small_dimensions_.trim_former(context_.change_logs->sealed, context_.runtime.now());
  const consensus::LogIndex next = group_.next_index();
  if (!small_dimensions_.follow(context_.dimension_copies, context_.views->small_dimensions,
                                context_.colocated.joined, awaited, context_.views->ids_drawn,
                                header_.small_dimensions, next))
    return std::nullopt;
  if (small_dimensions_.logged_at() == next) amend([](PartitionState& /*changed already*/) {});
  return small_dimensions_.logged_at();
}

// Every row of a small dimension is a change, since its copies are told apart by their count of those.
LateRows Leader::start_late_rows() const {
  return LateRows(is_small_dimension(*context_.table) ? kEndOfTime : header_.seal, header_.read_mark);
}

Timestamp Leader::needed_by_views_from() const {
  return context_.window_size > 0s ? header_.seal - context_.window_size - kSealingMargin : kEndOfTime;
}

// Returns Entry::changes.
Bytes Leader::note_changes(const LateRows& late) {
  if (late.empty() && !doubted_ && !small_dimensions_.has_differences()) return {};
  header_changed_ = true;
  const bool has_views = context_.window_size > 0s;
  const Timestamp needed_from = needed_by_views_from();
  LoggedChanges logged = late.logged(++header_.change_count, store_.records().shape().types, needed_from,
                                     has_views && !store_.change_log().is_half_full());
  if (const std::optional<TimeRange> doubted = std::exchange(doubted_, std::nullopt)) {
    logged.marked.push_back(*doubted);
    logged.changes.push_back({.times = *doubted, .seal = doubted->end, .removes = true});
    coalesce(logged.changes, PartitionState::kChangeLimits.changes_per_entry);
  }
  small_dimensions_.mark_differences(logged, header_.cutoff, limits_at(context_.clock->time()).expired_before,
                                     context_.runtime.now());
  return encoded(logged);
}

// Returns Entry::open_changes. Call it before note_changes().
Bytes Leader::note_open_changes(const LateRows& late) const {
  if (header_.read_mark <= header_.seal) return {};
  // Rows that are only marked have every leader read all open time again, so that is left to a flood.
  constexpr size_t kRowsInFloodMax = 4096;
  const size_t rows_max = std::min(context_.change_logs->open.tuning.open_rows_max,
                                   store_.open_change_log().is_half_full() ? kRowsInFloodMax : SIZE_MAX);
  LoggedChanges logged = late.logged_open(store_.records().shape().types, rows_max);
  small_dimensions_.mark_open_differences(logged, {header_.seal, header_.read_mark});
  return logged.empty() ? Bytes() : encoded(logged);
}

// The entry that a beat's writes are being put into. Its records are staged.
struct Leader::OpenEntry {
  Proposal proposal;
  LateRows late;
  Bytes records;
  size_t bytes_max = 0;  // Of the admitted rows.
  std::optional<AsideWriter> aside;
  std::unique_ptr<Corrections> corrections;  // `late` refers to them.
};

void Leader::propose() {
  beat_requested_ = false;
  store_.records().prefetch();
  if (!group_.leading()) return;

  const ClusterTime time = context_.clock->time();
  // After a loss was accepted, the log may end before the trees do. They would take new rows at those
  // positions for ones that they hold, so entries without rows fill the gap.
  const bool in_gap = group_.next_index() <= store_.seen_through();
  if (in_gap) amend([](PartitionState& /*unchanged*/) {});
  // Saved windows go on into the reserve, since no record can expire and make room before they are in.
  const bool has_room =
      context_.scheduler.has_room() || (context_.table->rollup && context_.scheduler.has_memory_to_spare());
  const bool log_has_room = group_.has_room() || (context_.table->rollup && group_.has_room_in_reserve());
  // What is acknowledged must be on two disks, also after a recovery.
  const bool can_log = !in_gap && log_has_room && !group_.is_alone() && time.is_known() &&
                       (through_ == nullptr || !through_->is_pending(context_.table->id));
  const bool can_take = can_log && has_room;
  // The eraser waits for memory by itself, since only its sweeps free what rules take.
  const bool can_draft = can_log && (has_room || context_.scheduler.has_disk_room());

  // In an entry of their own, so that views which do not join can skip it.
  if (small_dimensions_.has_differences() && !group_.is_exhausted()) close(open_entry());
  if (!group_.is_exhausted()) propose_writes(can_take, time);
  if (can_draft && to_draft_ && !group_.is_exhausted()) propose_draft(time);

  if (!can_take) {
    const Instant now = context_.runtime.now();
    std::erase_if(waiting_, [&](const Part& part) {
      return now - part.arrived_at > (part.searched ? kSearchedWaitMax : kWaitMax);
    });
    corrections_.drop_if([&](const Part& part) { return now - part.arrived_at > kSearchedWaitMax; });
  }
  if (waiting_.empty() && corrections_.empty() && !to_draft_ && !header_changed_) return;
  retry_ = context_.runtime.after(header_changed_ ? 100ms : can_take ? 0ms : 5ms, [this] { request_beat(); });
}

// An entry costs every replica as much as hundreds of rows, so corrections share that of the other rows if
// they can.
void Leader::propose_writes(bool can_take, ClusterTime time) {
  OpenEntry entry = open_entry();
  if (can_take) add_rows(entry, take_waiting(), time);
  corrections_.drop_if([this](const Part& part) { return eraser_.has_overtaken(part); });
  const bool may_share = has_layout_8() && entry.bytes_max < kEntryBytesMax / 2;
  const bool is_done = !can_take || corrections_.empty() || (may_share && add_corrections(entry, time));
  close(std::move(entry));
  if (is_done || group_.is_exhausted()) return;
  OpenEntry second = open_entry();
  add_corrections(second, time);
  close(std::move(second));
}

Leader::OpenEntry Leader::open_entry() const { return {{group_.next_index()}, start_late_rows()}; }

AsideWriter& Leader::aside_of(OpenEntry& entry, ClusterTime time) {
  return entry.aside ? *entry.aside : entry.aside.emplace(start_aside(time));
}

void Leader::close(OpenEntry entry) {
  if (entry.aside && !entry.aside->empty()) entry.proposal.entry.aside = to_bytes(entry.aside->finish());
  log_entry(std::move(entry.proposal), entry.records, entry.late);
}

void Leader::add_rows(OpenEntry& entry, std::vector<Part> parts, ClusterTime time) {
  const Limits limits = limits_at(time);
  Proposal& proposal = entry.proposal;
  entry.records = admit(proposal.index, parts, limits);
  proposal.pending_outcome_sets.reserve(parts.size());
  for (Part& part : parts) {
    entry.bytes_max += part.entry_bytes_max();
    search_later(part.take_unknown());
    queue_corrections(part, [searched = part.searched.value_or(part.sifted.value_or(0))](size_t /*place*/) {
      return lsm::Finding{.searched = searched};
    });
    if (part.rows.empty()) continue;
    if (!decide(part, limits)) set_aside(part, eraser_, aside_of(entry, time));
    entry.late.add(part);
    // A repeat has met its own rows.
    for (const uint32_t row : part.write->ids ? part.rows : std::span<uint32_t>()) {
      Outcome& outcome = part.write->outcomes.of_rows[row];
      if (outcome != Outcome::kSaved)
        outcome = write_memory_.earlier_outcome(*part.write, row).value_or(outcome);
    }
    header_changed_ |= write_memory_.note(part);
    proposal.pending_outcome_sets.emplace_back(std::move(part));
  }
}

// False if they need a later entry.
bool Leader::add_corrections(OpenEntry& entry, ClusterTime time) {
  const lsm::Position position = entry.proposal.index;
  AsideWriter& aside = aside_of(entry, time);
  std::optional<Corrections> decided =
      corrections_.decide(*context_.table, store_.records(), position, limits_at(time), write_memory_, aside);
  if (!decided) return false;
  entry.corrections = std::make_unique<Corrections>(std::move(*decided));
  Corrections& corrections = *entry.corrections;
  entry.records = lsm::join_logged(entry.records,
                                   store_.records().correct(position, corrections.added, corrections.hidden));
  for (Part& part : corrections.undecided) search_later(std::move(part));
  for (Part& part : corrections.decided) {
    set_aside(part, eraser_, aside);
    header_changed_ |= write_memory_.note(part);
    entry.proposal.pending_outcome_sets.emplace_back(std::move(part));
  }
  entry.late.add(corrections.added, corrections.removed, context_.table->event_time);
  return true;
}

Future<> Leader::propose_alone(std::function<void(DraftEntry&)> fill) {
  request_beat();
  return to_draft_.emplace(std::move(fill), Future<>(context_.runtime)).second;
}

void Leader::propose_draft(ClusterTime time) {
  const auto [fill, committed] = std::exchange(to_draft_, std::nullopt).value();
  DraftEntry draft{group_.next_index(), limits_at(time), header_, start_late_rows()};
  fill(draft);
  header_changed_ = true;
  const Bytes records = std::exchange(draft.entry.records, {});
  log_entry({.index = draft.position, .entry = draft.entry, .committed = committed}, records, draft.late);
}

// The clocks may have been set back by mistake, and a time that is too early would cut a row's retention
// short.
Timestamp Leader::arrival_time(ClusterTime time) const {
  const ClockReading& clock = context_.clock->reading();
  return std::max({time.earliest, clock.marks.watermark.value_or(kBeginningOfTime),
                   clock.confirmed_time < kEndOfTime ? time_without_leaps(clock) : kBeginningOfTime});
}

void Leader::settle_aside_stamps() {
  const Timestamp now = arrival_time(context_.clock->time());
  if (header_.aside_stamps.can_settle(now, time_without_leaps(context_.clock->reading())))
    amend([now](PartitionState& header) { header.aside_stamps.settle(now, header.last_aside_at); });
}

AsideWriter Leader::start_aside(ClusterTime time) {
  settle_aside_stamps();
  const Timestamp now = arrival_time(time);
  AsideStamps& stamps = header_.aside_stamps;
  stamps.note_use(now, time_without_leaps(context_.clock->reading()));
  return {*context_.table, std::max(stamps.stamp_of(now), header_.aside_cutoff()), header_.last_aside_at};
}

// Even if every row is a duplicate there is an entry, so that only a majority can answer.
void Leader::log_entry(Proposal proposal, const Bytes& records, const LateRows& late) {
  if (proposal.pending_outcome_sets.empty() && !header_changed_) return;
  Entry& entry = proposal.entry;
  entry.open_changes = note_open_changes(late);
  entry.changes = note_changes(late);
  proposal.earliest_change = late.earliest();
  if (header_changed_) write_memory_.forget_old();
  if (std::exchange(header_changed_, false) || !entry.aside.empty()) entry.header = to_stored(header_);
  proposed_seal_ = header_.seal;
  Entry whole = entry;
  whole.records = records;
  if (through_ != nullptr)
    return through_->log(context_.table->id, whole, std::move(proposal.pending_outcome_sets),
                         proposal.committed);
  group_.propose(to_bytes(whole));
  colocated_->note_proposed(proposal.index, records);
  if (proposals_.empty()) commit_awaited_since_ = context_.runtime.now();
  // A colocated dimension's edits come only this way.
  if (std::ranges::any_of(proposal.pending_outcome_sets, &PendingOutcomes::are_of_edits)) watch_edits();
  proposals_.push_back(std::move(proposal));
}

std::vector<Part> Leader::take_waiting() {
  auto end = waiting_.begin();
  for (size_t bytes = 0; end != waiting_.end() && bytes < kEntryBytesMax; ++end)
    bytes += end->entry_bytes_max();
  std::vector<Part> taken(std::make_move_iterator(waiting_.begin()), std::make_move_iterator(end));
  waiting_.erase(waiting_.begin(), end);
  std::erase_if(taken, [&](const Part& part) {
    if (eraser_.has_overtaken(part)) return true;
    if (part.write->fencing_token.value_or(UINT32_MAX) < header_.fence) {
      part.write->outcomes.is_fenced = true;
      return true;
    }
    if (part.write->epoch >= header_.epoch) return false;
    part.write->outcomes.epoch = std::max(part.write->outcomes.epoch, header_.epoch);
    return true;
  });
  return taken;
}

Bytes Leader::admit(consensus::LogIndex index, std::span<const Part> parts, const Limits& limits) {
  std::vector<lsm::Offer> offers;
  offers.reserve(parts.size());
  // A record that is past the retention may still be stored, and its resend is then a duplicate.
  const Timestamp gone_before = std::min(header_.shown_from(), limits.expired_before);
  for (const Part& part : parts) {
    Write& write = *part.write;
    if (write.aside_as) continue;
    Part undecided = part;
    if (write.earliest < gone_before || !write.version_times.values.empty()) {
      const auto is_refused = [&](uint32_t row) {
        return write.rows.times()[row] < micros(gone_before) ||
               write.version_time(row) >= limits.saved_before;
      };
      for (const uint32_t row : undecided.split_off(is_refused).rows) write.verdicts[row] = Verdict::kAbsent;
    }
    if (part.searched)
      undecided.split_off([&](uint32_t row) { return write.verdicts[row] != Verdict::kAbsent; });
    const lsm::AdmitRules rules{write.replacements ? lsm::kNoTime : limits.open_time(write.restated),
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
    all_kept = false;
    const std::optional<Outcome> refusal = limits.refusal(write.to_judge(row));
    return verdict == Verdict::kDifferent && refusal != Outcome::kExpired ? Outcome::kConflict
                                                                          : refusal.value();
  };
  const Verdict* const verdicts = write.verdicts.data();
  for (const uint32_t row : rows) outcomes[row] = outcome(verdicts[row], row);
  return all_kept;
}

void Leader::commit(consensus::LogIndex index) {
  invariant(!proposals_.empty() && proposals_.front().index == index, "a leader applies what it proposed");
  Proposal proposal = std::move(proposals_.front());
  proposals_.pop_front();
  commit_awaited_since_ = context_.runtime.now();
  store_.commit(index, proposal.entry, context_.runtime.now());
  small_dimensions_.forget_before(index);
  small_dimensions_.trim_former(context_.change_logs->sealed, context_.runtime.now());
  for (PendingOutcomes& pending_outcomes : proposal.pending_outcome_sets) pending_outcomes.keep();
  if (proposal.committed) proposal.committed->set();
  colocated_->note_committed();
}

void Leader::queue_corrections(Part& part, const std::function<lsm::Finding(size_t)>& finding_of) {
  const Write& write = *part.write;
  if (!write.replacements && !part.may_have(Verdict::kHidden) && !part.may_have(Verdict::kDifferent)) return;
  const auto is_taken = [&](uint32_t row) { return CorrectionQueue::takes(*context_.table, write, row); };
  std::vector<lsm::Finding> findings;
  for (size_t place = 0; place < part.rows.size(); ++place) {
    if (is_taken(part.rows[place])) findings.push_back(finding_of(place));
  }
  corrections_.add(part.split_off(is_taken), std::move(findings));
}

void Leader::search_later(Part part) {
  if (part.rows.empty()) return;
  unsearched_.push_back(std::move(part));
  if (!std::exchange(searching_, true)) tasks_.spawn(search_components());
}

Task<> Leader::search_components() {
  while (!unsearched_.empty()) {
    MemoryTurns::Turn turn;
    if (context_.table->options.version_column)
      turn = co_await context_.admission_queue.copying_turns().take(context_.table->id, kCopyingBytes);
    const std::weak_ptr<const Batch> copies = co_await search_for_waiting();
    // Large ones keep the turn until they are decided and committed.
    while (!copies.expired()) co_await sleep(context_.runtime, 2ms);
    const auto has_large_copies = [last = last_proposed()](const Proposal& one) {
      return one.index <= last && one.entry.aside.size() >= kLargeCopiesBytes;
    };
    while (turn && std::ranges::any_of(proposals_, has_large_copies)) co_await sleep(context_.runtime, 2ms);
  }
  searching_ = false;
}

Task<std::weak_ptr<const Batch>> Leader::search_for_waiting() {
  std::shared_ptr<void> delaying_beat = context_.group_commit.delay_beat();
  co_await sleep(context_.runtime, 0us);  // For the other requests that are read in this turn.
  std::vector<Part> parts = std::exchange(unsearched_, {});
  const lsm::Snapshot snapshot = store_.records().disk_snapshot();
  // One search for all, so that the longer the queue, the more rows share each block that is read.
  lsm::Probe probe = probe_of(parts, store_.records().shape().types);
  if (probe.rows.rows > kAwaitedSearchRowsMax) delaying_beat = nullptr;
  const bool is_short = probe.rows.rows <= kBatchedSearchRowsMax;
  probe.wants_stored = context_.table->options.version_column.has_value();
  const Timer timer = probe.wants_stored
                          ? nullptr
                          : context_.runtime.after(kAwaitedWithoutVersions, [&] { delaying_beat = nullptr; });
  const auto result = std::make_shared<std::vector<lsm::Finding>>();
  auto search = [snapshot, probe = std::move(probe), result] { *result = snapshot.find(probe); };
  try {
    Task<> searching = is_short ? context_.group_commit.searches().run(std::move(search))
                                : offload(context_.runtime, Priority::kIntake, std::move(search));
    co_await searching;
  } catch (const Error& error) {
    note_if_unexpected(context_.runtime.metrics(), error, {sqlstate::kDamaged, sqlstate::kIo});
    co_return {};  // The senders will try again: with the next leader, if the tree has found damage.
  }
  std::vector<lsm::Finding> found = std::move(*result);
  for (std::span rest = found; Part& part : parts) {
    const std::span findings = std::exchange(rest, rest.subspan(part.rows.size()));
    for (size_t place = 0; place < part.rows.size(); ++place)
      part.write->verdicts[part.rows[place]] = findings[place].verdict;
    queue_corrections(part, [&](size_t place) { return findings[place]; });
    search_later(part.take_unknown());
    part.searched = snapshot.generation();
    if (!part.rows.empty()) waiting_.push_back(std::move(part));
  }
  request_beat();
  const auto copied =
      std::ranges::find_if(found, [](const lsm::Finding& one) { return one.stored != nullptr; });
  co_return copied != found.end() && copied->stored->memory_bytes() >= kLargeCopiesBytes ? copied->stored
                                                                                         : nullptr;
}

}  // namespace millrace::partition
