#include "partition/clock/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/finalized.h"
#include "partition/admission/group_commit.h"
#include "partition/clock/client.h"
#include "partition/clock/poll.h"
#include "partition/clock/turns_in_layout_7.h"
#include "partition/routing/branches.h"
#include "partition/table/placement.h"

namespace millrace::partition {
namespace {

constexpr Duration kFollowPeriod = 500ms;
// Every node reports several times in this, and what the partitions have reached is recorded.
constexpr Duration kRestAfter = 3s;
// A clock that rests logs the time this often, or its next leader would take the rest for an outage.
constexpr Duration kRestingPeriod = ClusterTime::kLeapMin / 3;
constexpr size_t kHoldingFeedsNamed = 8;

// Each move of the watermark costs a log entry here, a message to each node and a seal in each partition, so
// a larger table moves it less often.
Duration cost_of_move(const TableDef& table) {
  return std::min<Duration>(100us * table.partitions.size(), 400ms);
}

Duration round_period(const TableDef& table) { return std::max<Duration>(cost_of_move(table), 100ms); }

// Callers that wait bring about dozens of moves a second, and most take the time just a little further. Those
// reach the followers at the next of these moments, which is the same for all.
Instant next_telling(const TableDef& table, Instant now) {
  const Duration period = std::min<Duration>(1ms * table.partitions.size(), 200ms);
  return now - now.time_since_epoch() % period + period;
}

// Windows almost always end at whole seconds, so finals wait for no other move.
bool is_within_second(const ClockState& before, ClockState after) {
  if (!before.watermark || !after.watermark) return before == after;
  const Timestamp reached = *std::exchange(after.watermark, before.watermark);
  return floor_to(reached, 1s) == floor_to(*before.watermark, 1s) && before == after;
}

// In a larger cluster so few of those report that they cannot outvote the others.
bool is_extra(const Address& node, const ClockPoll& poll) {
  const std::vector<Address>& nodes = poll.nodes();
  return !nodes.empty() && nodes.size() <= NodeReports::kFewNodes && std::ranges::count(nodes, node) == 0;
}

}  // namespace

ClockReplica::ClockReplica(consensus::Host& groups, Router& router, GroupCommit& group_commit,
                           ClockPoll& poll, TablePtr table)
    : groups_(groups),
      router_(router),
      group_commit_(group_commit),
      poll_(poll),
      runtime_(groups.runtime()),
      table_(table),
      news_(runtime_),
      progress_(runtime_),
      changed_(runtime_) {
  group_.emplace(groups, group_id(table->id, kClock), group_options(*table, kClock),
                 paths_of(table->id, kClock).front(), static_cast<SmallMachine&>(*this));
  follow_table(std::move(table));
}

void ClockReplica::follow_table(TablePtr table) {
  table_ = std::move(table);
  table_nodes_ = Branches(*table_).node_count();
  group_->group().set_voters(table_->clock);
}

void ClockReplica::destroy(lsm::TrashBatch& trash) {
  on_leading(false);
  group_.reset();
  groups_.drop(group_id(table_->id, kClock));
  trash.remove(paths_of(table_->id, kClock).front());
}

Bytes ClockReplica::apply(consensus::LogIndex /*index*/, Bytes command) {
  committed_.apply(std::move(command));
  changed_.notify();
  return {};
}

void ClockReplica::on_leading(bool leading) {
  tasks_.cancel();
  term_.reset();
  progress_.notify();
  changed_.notify();
  if (!leading) return;
  const Instant now = runtime_.now();
  term_ =
      std::make_shared<Term>(NodeReports(table_->partitions.size(), now), Timekeeper(committed_, now), now);
  term_->urgent_version = committed_.version;
  term_->timekeeper.restatements().begin_term(group_->group().term());
  poll_clocks();
  wake_followers();
  tasks_.spawn(keep_time());
}

// The nodes have not reported meanwhile, so it knows as little of them as a new leader does.
std::shared_ptr<ClockReplica::Term> ClockReplica::wake() {
  if (!term_) return nullptr;
  term_->needed_at = runtime_.now();
  if (std::exchange(term_->resting_reading, std::nullopt)) {
    term_->node_reports = NodeReports(table_->partitions.size(), runtime_.now());
    poll_clocks();
    wake_followers();
    news_.notify();
  }
  return term_;
}

void ClockReplica::wake_followers() {
  if (!views_.longest_view.empty()) return;  // They never rest.
  const bool all_follow = views_.nodes <= NodeReports::kFewNodes;
  std::set<Address> nodes(table_->clock.begin(), table_->clock.end());
  for (const Replicas& some : all_follow ? std::span(&poll_.nodes(), 1) : std::span(table_->partitions))
    nodes.insert(some.begin(), some.end());
  for (const Address& node : nodes) {
    if (!term_->node_reports.has_lately_heard(node, runtime_.now()))
      router_.rpc().send(node, WakeFollower{table_->id});
  }
}

bool ClockReplica::may_rest(const Moment& moment) const {
  const ClockState& marks = committed_.marks;
  const auto is_leased = [](const ClockRecord::Feed& feed) {
    return feed.is_leased && feed.state != ClockRecord::FeedState::kClosed;
  };
  return runtime_.now() - term_->needed_at >= kRestAfter && term_->rounds_wanted <= term_->rounds_ended &&
         moment.partitions_available && moment.time_is_sure && moment.catalog_is_confirmed &&
         marks.restatements_done() == marks.restatements_issued() && !term_->node_reports.has_pending() &&
         !term_->timekeeper.restatements().has_found_loss() &&
         std::ranges::none_of(std::views::values(committed_.feeds), is_leased);
}

Task<> ClockReplica::keep_time() {
  Term& term = *term_;
  for (Instant began_at = runtime_.now();;) {
    // Callers that wait get a round at once. Mere news waits its period, and time alone for longer, and then
    // they share a beat's sync.
    while (term.rounds_wanted <= term.rounds_begun) {
      const Instant due = began_at + (term.has_news ? round_period(*table_) : kFollowPeriod);
      if (runtime_.now() >= due || !co_await news_.wait_until(due)) break;
    }
    if (term.rounds_wanted <= term.rounds_begun) co_await group_commit_.next_beat();
    began_at = runtime_.now();
    term.has_news = false;
    const uint64_t round = ++term.rounds_begun;
    poll_clocks();
    const std::optional<Moment> now = moment();
    if (!now || !now->partitions_available) wake_followers();
    if (!now) continue;

    if (!term.is_asking && !term.timekeeper.watermark().holds().silent_senders(now->now).empty())
      tasks_.spawn(ask_after_writes(term));
    term.timekeeper.advance(*now);
    // On a full disk, a record that has changed would hold up those who need no change.
    if (group_->group().has_room() &&
        (!term.timekeeper.restatements().has_found_loss() || co_await report_loss()))
      term.timekeeper.restatements().record_findings(*now);
    term.timekeeper.restatements().follow_partitions(term.node_reports, now->now);
    ClockRecord record = term.timekeeper.record();
    record.version = std::max(record.version, committed_.version);
    const bool moves = record.marks != committed_.marks || record.event_time != committed_.event_time;
    // Before an upgrade is finalized, it may differ only in fields that are not logged.
    if (moves || (record != committed_ && to_stored(record).view() != to_stored(committed_).view())) {
      if (moves) ++record.version;
      if (!is_within_second(committed_.marks, record.marks)) term.urgent_version = record.version;
      if (!co_await group_->propose(committed_.entry_for(std::move(record)))) continue;
    }
    term.rounds_ended = round;
    progress_.notify();
    if (may_rest(*now)) {
      ClockReading& resting = term.resting_reading.emplace(reading(*now));
      resting.time = {};
      resting.rests = true;
      ++runtime_.metrics()["clock_rests_total"];
      co_await rest(term);
    }
    // Or callers that poll would keep every node of a large cluster busy.
    if (moves) co_await sleep(runtime_, began_at + cost_of_move(*table_) / 4 - runtime_.now());
  }
}

Task<> ClockReplica::rest(Term& term) {
  for (Instant due = runtime_.now() + kRestingPeriod; term.resting_reading;) {
    if (co_await news_.wait_until(due)) continue;
    due = runtime_.now() + kRestingPeriod;
    ClockRecord record = committed_;
    record.believed_time = term.timekeeper.carried_time(runtime_.now());
    std::ignore = co_await group_->propose(committed_.entry_for(std::move(record)));
  }
}

// A node that has only paused may go on with its writes, and one that has restarted has none.
Task<> ClockReplica::ask_after_writes(Term& term) {
  term.is_asking = true;
  Watermark& watermark = term.timekeeper.watermark();
  const Instant asked_at = runtime_.now();
  const auto ask = [&](Address node, AskAfterWrites question) -> Task<> {
    if (std::ranges::count(poll_.nodes(), node) == 0) co_return watermark.holds().forget_node(node);
    const Result<AskAfterWrites::Reply> ended = co_await router_.rpc().call(node, question, Rpc::kSilenceMax);
    if (ended) watermark.note_ended(*ended, asked_at);
  };
  std::vector<Task<>> questions;
  for (auto& [node, senders] : watermark.holds().silent_senders(asked_at))
    questions.push_back(ask(node, {std::move(senders)}));
  co_await when_all(runtime_, std::move(questions));
  co_await sleep(runtime_, kFollowPeriod / 2);
  term.is_asking = false;
}

// Returns whether it is one, and all who must know of it first do.
Task<bool> ClockReplica::report_loss() {
  if (!co_await group_->group().read_index()) co_return false;
  try {
    // As `recover` would have: all windows that still have their records are saved again.
    if (table_->rollup) co_await announce_loss(router_, views_.saves_windows_of, PartitionState{});
  } catch (const Error& error) {
    spdlog::warn("{} waits to announce a loss: {}", table_->name, error.message());
    co_return false;
  }
  spdlog::error(
      "{} has lost saved writes, since most of a group's replicas came back with old or empty disks",
      table_->name);
  ++runtime_.metrics()["raft_losses_unaccepted_total"];
  co_return true;
}

Task<bool> ClockReplica::commit_soon(std::shared_ptr<Term> term) {
  const uint64_t round = term->rounds_wanted = term->rounds_begun + 1;
  news_.notify();
  while (term == term_ && term->rounds_ended < round) co_await progress_.wait();
  co_return term == term_;
}

void ClockReplica::poll_clocks() {
  const bool all_report = views_.nodes <= std::max(NodeReports::kFewNodes, table_nodes_);
  term_->node_reports.hear_clocks(all_report ? std::vector<Timestamp>() : poll_.times(), runtime_.now());
}

size_t ClockReplica::clocks_expected() const {
  // After an accepted loss the group may be one node, and its clock the only one there is.
  const size_t voters = group_->group().members().voters.size();
  if (voters < 3) return voters;
  return std::max(voters, views_.nodes);
}

void ClockReplica::Term::hear_options(const ViewDemands& views) {
  if (views.catalog_version <= heard_version) return;
  heard_version = views.catalog_version;
  heard_options = views.options;
}

// A change of options returns once the record has its catalog's version, and all voters but one have that
// catalog. So a new leader that is behind the record learns of it from any other voter.
bool ClockReplica::knows_options() const {
  return std::max(views_.catalog_version, term_->heard_version) >= committed_.catalog_version ||
         term_->has_heard_a_voter || group_->group().members().voters.size() < 2;
}

TableOptions ClockReplica::options() const {
  const bool is_behind = term_->heard_options && term_->heard_version > views_.catalog_version;
  return is_behind ? moving_watermark_as(table_->options, *term_->heard_options) : table_->options;
}

std::optional<Moment> ClockReplica::moment() const {
  const Instant now = runtime_.now();
  const std::optional<ClusterTime> time = term_->node_reports.cluster_time(now, clocks_expected());
  if (!time || !knows_options()) return std::nullopt;
  // After a pause, every report may be from before it. This node's own clock is never held up.
  const Timestamp fastest =
      std::max({term_->node_reports.fastest_clock(now), runtime_.wall_time(), time->earliest});
  return Moment{.now = now,
                .cluster_time = time->earliest,
                .options = options(),
                .partitions_available = term_->node_reports.unavailable(now).empty(),
                .sealed_through = term_->node_reports.sealed_through(),
                .merged_through = term_->node_reports.merged_through(table_->shards.size()),
                .time_is_sure = time->is_sure(),
                .time_doubt = fastest - time->earliest,
                .views = views_,
                .last_loss = group_->group().members().last_loss,
                .saves_windows = table_->rollup.has_value(),
                .catalog_is_confirmed = groups_.voters_current_at() >= term_->began_at,
                .unchanged_before = term_->node_reports.unchanged_before(table_->epoch),
                .without_late_records = term_->node_reports.without_late_records()};
}

Task<std::optional<Moment>> ClockReplica::await_moment(std::shared_ptr<Term> term) {
  for (const Instant deadline = runtime_.now() + kFollowPeriod; term && term == term_;) {
    if (std::optional<Moment> now = moment()) co_return now;
    if (!co_await progress_.wait_until(deadline)) break;
  }
  co_return std::nullopt;
}

ClockReading ClockReplica::reading(const Moment& moment) const {
  ClockReading reading{
      committed_.version, committed_.marks, committed_.event_time,
      term_->node_reports.cluster_time(runtime_.now(), clocks_expected()).value_or(ClusterTime{})};
  if (term_->timekeeper.waits_for_writes()) reading.holding_feeds.emplace_back(Holds::kWrites);
  for (const auto& [name, feed] : committed_.feeds) {
    if (committed_.holds_watermark(feed)) reading.holding_feeds.push_back(name);
    if (reading.holding_feeds.size() == kHoldingFeedsNamed) break;
  }
  reading.retention_held_by = term_->timekeeper.retention_held_by(moment);
  // Readers compare these with `time`, which may have become known or sure while a commit was awaited.
  Moment present = moment;
  present.now = runtime_.now();
  present.cluster_time = reading.time.earliest;
  reading.confirmed_time = term_->timekeeper.confirmed_time(present);
  reading.set_back = term_->timekeeper.set_back(present);
  reading.kept_for_dropped_view = committed_.dropped_size;
  if (!moment.partitions_available) reading.unavailable = term_->node_reports.unavailable(moment.now);
  return reading;
}

// The next leader must know of a write that begins on the answer to this report. Nor may it take one that was
// answered for one that is running, and name it in finals.
bool ClockReplica::must_log_writes(const FeedReport& report) const {
  // On a full disk nothing can be committed, and deletions must go on.
  if (!group_->group().has_room()) return false;
  const Timestamp needed = term_->timekeeper.watermark().holds().writes_before(report);
  const Timestamp committed = committed_.writes_before(report.sender);
  const Timestamp proposed = term_->timekeeper.record().writes_before(report.sender);
  if (needed == kBeginningOfTime) return std::max(committed, proposed) > needed;
  return has_layout_8() && std::min(committed, proposed) < needed;
}

Task<ReportFeed::Reply> ClockReplica::serve(ReportFeed request) {
  const std::shared_ptr<Term> term = wake();
  const std::optional<Moment> now = co_await await_moment(term);
  if (!now) co_return redirect<ReportFeed::Reply>();
  FeedReport& report = request.report;
  const consensus::Term own_term = group_->group().term();
  if (report.term.value_or(own_term) != own_term)
    co_return ReportFeed::Reply{ReportReceipt{.term = own_term}};
  const bool was_packed = layout_7::unpack_waiting(report);
  ReportReceipt receipt = term->timekeeper.hear(report, *now);
  receipt.term = own_term;
  if (was_packed) layout_7::pack_deferred(receipt);
  if (!std::exchange(term->has_news, true)) news_.notify();

  // A sender starts writing on this answer, so the next leader must know to wait for it.
  const bool opens = report.opens && !committed_.is_open(report.feed);
  receipt.committed = request.durable || opens || must_log_writes(report);
  if (receipt.committed && !co_await commit_soon(term)) co_return redirect<ReportFeed::Reply>();
  co_return ReportFeed::Reply{std::move(receipt)};
}

Task<FollowClock::Reply> ClockReplica::serve(FollowClock request) {
  const std::shared_ptr<Term> term = term_;
  if (!term) co_return redirect<FollowClock::Reply>();
  if (term->resting_reading && request.leaves_at_rest(committed_.version))
    co_return FollowClock::Reply{request.without_known_changes(*term->resting_reading)};
  if (term->resting_reading || !request.may_rest()) wake();
  const bool knew_time = term->node_reports.cluster_time(runtime_.now(), clocks_expected()).has_value();
  if (!knew_time) poll_clocks();
  const bool knew_options = knows_options();
  term->hear_options(request.report.views);
  term->has_heard_a_voter |= request.report.node != router_.rpc().self() &&
                             std::ranges::count(group_->group().members().voters, request.report.node) > 0;
  term->node_reports.hear(request.report, runtime_.now(), is_extra(request.report.node, poll_));
  term->timekeeper.hear_of_node(request.report);
  term->timekeeper.hear(request.report.unheard, runtime_.now());
  if (request.known_version > committed_.version)
    term->timekeeper.restatements().hear_of_later_reading(request.known_version);
  for (const NodeReport& report : request.passed_on) {
    term->hear_options(report.views);
    term->node_reports.hear(report, runtime_.now(), is_extra(report.node, poll_));
    term->timekeeper.hear_of_node(report);
    term->timekeeper.hear(report.unheard, runtime_.now());
  }
  if (!knew_time || !knew_options) progress_.notify();
  if (term->timekeeper.restatements().can_go_on(term->node_reports, runtime_.now()) &&
      !std::exchange(term->has_news, true))
    news_.notify();

  // Its next report will say that its partitions have logged the restatement.
  const bool restating = request.report.restated < committed_.marks.restatements_issued();
  const Instant deadline = runtime_.now() + (restating ? 50ms : kFollowPeriod);
  const Instant telling = std::min(deadline, next_telling(*table_, runtime_.now()));
  while (term == term_) {
    const bool has_news = committed_.version != request.known_version;
    if (has_news && (term->urgent_version > request.known_version || runtime_.now() >= telling)) break;
    if (!co_await changed_.wait_until(has_news ? telling : deadline)) break;
  }
  const std::optional<Moment> now = co_await await_moment(term);
  co_return now ? FollowClock::Reply{request.without_known_changes(reading(*now))}
                : redirect<FollowClock::Reply>();
}

Task<RecordLogs::Reply> ClockReplica::serve(RecordLogs request) {
  const std::shared_ptr<Term> term = wake();
  if (!term) co_return redirect<RecordLogs::Reply>();
  term->timekeeper.restatements().record_soon(request.logs);
  // On a full disk nothing newer can be committed, and reads must go on.
  const bool is_full = !group_->group().has_room();
  if (!is_full && !co_await commit_soon(term)) co_return redirect<RecordLogs::Reply>();
  LossDetector known = committed_.landmarks;
  known.reached.resize(table_->partitions.size());
  RecordLogs::Answer answer{.seal = committed_.marks.seal()};
  for (const Leading& log : request.logs) {
    if (is_full) known.follow(log);
    answer.reached.push_back(known.reached.at(log.partition));
  }
  co_return RecordLogs::Reply{std::move(answer)};
}

Task<ClockCommand::Reply> ClockReplica::serve(ClockCommand request) {
  const std::shared_ptr<Term> term = wake();
  if (!term || !co_await group_->group().read_index()) co_return redirect<ClockCommand::Reply>();
  if (const auto* told = std::get_if<ClockCommand::FollowViews>(&request.action))
    term->hear_options(told->views);
  const std::optional<Moment> now = co_await await_moment(term);
  if (!now) co_return redirect<ClockCommand::Reply>();
  term->timekeeper.perform(request.action, *now);
  // On a full disk nothing newer can be committed, and reads must go on.
  const bool takes_what_there_is =
      std::holds_alternative<ClockCommand::Read>(request.action) && !group_->group().has_room();
  if (!takes_what_there_is && !co_await commit_soon(term)) co_return redirect<ClockCommand::Reply>();
  ClockCommand::Answer answer{reading(*now), committed_.feed_status()};
  if (const auto& marks = committed_.publications.by_id; marks.contains(request.publication()))
    answer.publication = marks.at(request.publication());
  answer.erasures = committed_.erasures;
  answer.reading.slowdowns = term->node_reports.slowdowns(runtime_.now());
  for (const Slowdown& slowdown : answer.reading.slowdowns) {
    const auto feed = std::ranges::lower_bound(answer.feeds, slowdown.feed, {}, &FeedStatus::feed);
    if (feed != answer.feeds.end() && feed->feed == slowdown.feed) feed->slowdown = slowdown;
  }
  if (term->timekeeper.waits_for_writes())
    answer.feeds.push_back(
        {.feed = std::string(Holds::kWrites), .state = "writing", .holds_watermark = true});
  co_return ClockCommand::Reply{std::move(answer)};
}

}  // namespace millrace::partition
