#include "publication/lake/sender.h"

#include "base/bugs.h"
#include "format/print.h"
#include "partition/host/host.h"
#include "publication/health.h"
#include "publication/lake/protocol.h"
#include "window/definition/demands.h"

namespace millrace::publication {
namespace {

using partition::PartitionId;
using Times = window::EndSet;

constexpr size_t kPeriodsAtOnce = 4;
constexpr Duration kLeaderPatience = 6s;
constexpr Duration kCallTimeMax = 24h;  // A node that is down is noticed within a second.
constexpr Duration kRestatingTimeMax = 5s;

}  // namespace

// From one claim until it is lost, or the lake must stop. Other failures only repeat their step.
//
// Two marks say how far the files are, and one task moves each. The clock keeps both.
class LakeSender::Attempt {
 public:
  explicit Attempt(LakeSender& sender)
      : sender_(sender),
        surroundings_(sender.surroundings_),
        router_(surroundings_.router),
        runtime_(sender.runtime_),
        def_(*sender.def_),
        lake_(sender.lake_),
        clock_(*sender.clock_),
        checkpoint_(router_, lake_.table, def_.id),
        files_(surroundings_.open_lake, *surroundings_.catalog.state(), def_),
        unlocked_(runtime_) {}

  // It ends only by throwing.
  Task<> run() {
    co_await window::announce_views(router_, *surroundings_.catalog.state(), lake_.table);
    co_await checkpoint_.claim();
    sender_.status_.claim = checkpoint_.mark().progress.claim;
    co_await catch_up_with_clock();
    while (log().has_unfinished_loss()) co_await clock_.changed().wait();
    co_await resume();
    if (next_ > kBeginningOfTime) sender_.status_.sent_through = next_;
    hear_of_changes();
    check_not_cut(marks().kept_from());
    check_not_overtaken(changed_);
    co_await save();
    co_await take_location();
    co_await save();
    note_recovery(def_.name, sender_.status_);
    std::vector<Task<>> tasks;
    tasks.push_back(keep_hearing());
    tasks.push_back(keep_writing());
    tasks.push_back(keep_rewriting());
    tasks.push_back(keep_noting_expiry());
    co_await when_all(runtime_, std::move(tasks));
  }

 private:
  const partition::ClockState& marks() const { return clock_.reading().marks; }
  const partition::RestatementLog& log() const { return marks().restatements; }
  uint32_t last_loss() const { return log().losses.empty() ? 0 : log().losses.back().number; }
  Timestamp closed_before() const { return lake_.edge_by(marks().seal()); }

  // What `lake_.first` was when the saved marks were set. It is earlier if `from` has been moved since.
  Timestamp& followed_from() { return checkpoint_.position().first_end; }

  Task<> catch_up_with_clock() {
    const uint64_t version = (co_await partition::read_clock(router_, lake_.table)).version;
    while (clock_.reading().version < version) co_await clock_.changed().wait();
  }

  // Only once, or a node that does not share the directory would begin a second lake in its own.
  Task<> take_location() {
    std::string& taken = checkpoint_.position().cursor;
    if (!taken.empty()) co_return co_await files_.check_location();
    co_await files_.take_location();
    taken = "taken";
  }

  Task<> resume() {
    const partition::PublicationProgress saved = checkpoint_.mark().progress;
    const bool is_new = saved.needed_from == kBeginningOfTime;
    next_ = std::max(saved.needed_from, lake_.first);
    restated_ = saved.restated;
    last_loss_ = last_loss();
    followed_from() = std::min(followed_from(), lake_.first);
    // It was asked for all that there is, and retention went on until the clock heard of it.
    if (saved.claim == 1 && def_.version == 0 && def_.from <= def_.retained_from)
      next_ = std::max(next_, lake_.edge_from(marks().retained_from()));
    if (last_loss_ != 0) co_await allow_for_losses(is_new);
    heard_ = restated_;
  }

  // A loss can take back records, the watermark and this lake's own marks, and no partition tells of that.
  Task<> allow_for_losses(bool is_new) {
    co_await take_location();
    expired_before_ = co_await files_.expired_before();
    Times all;
    all.add({.begin = lake_.first});
    const std::set<Timestamp> begun = co_await files_.begun_within(all);
    if (begun.empty()) co_return;
    begun_before_ = *begun.rbegin() + lake_.period;
    if (is_new) restated_ = 0;
    for (const partition::Loss& loss : auto(log().losses)) {
      if (loss.number <= restated_) continue;
      changed_.add({std::max(lake_.edge_by(std::min(loss.from, loss.watermark)), lake_.first), kEndOfTime});
      trusts_partitions_ = false;
      next_ = std::max(std::min(next_, closed_before()), lake_.first);
      if (!loss.is_precaution) continue;
      // Periods that were written may have expired since the mark that is left, and the cutoff went back too.
      Timestamp cutoff = marks().kept_from();
      if (const Timestamp end = closed_before(); end > next_)
        cutoff = std::max(cutoff, (co_await find_periods({{end - lake_.period, end}})).cutoff);
      next_ = std::max(next_, std::min(lake_.edge_from(cutoff), begun_before_));
    }
  }

  Task<> save() {
    const uint32_t restated = restated_;
    checkpoint_.release(next_, restated);
    co_await checkpoint_.save();
    sender_.restated_ = std::max(sender_.restated_.value_or(0), restated);
  }

  void check_not_cut(Timestamp cutoff) const {
    if (cutoff <= next_) return;
    throw Error(kWouldSkip, "retention has removed records before {} that were not written",
                format::to_rfc3339(micros(cutoff)));
  }

  void check_not_overtaken(const Times& changed) const {
    const Timestamp cutoff = marks().kept_from();
    if (checkpoint_.mark().overtaken_through <= restated_ || !changed.overlaps({.end = cutoff})) return;
    throw Error(kWouldSkip, "retention has removed records before {} whose changes were not written",
                format::to_rfc3339(micros(cutoff)));
  }

  // Repeats `step` until it succeeds.
  Task<> persist(std::function<Task<>()> step) {
    bool has_failed = false;
    for (Backoff backoff(kBackoffMax);; co_await backoff.wait(runtime_)) {
      try {
        co_await step();
        break;
      } catch (const Error& error) {
        if (stops(error) || error.is(partition::kClaimedByAnother)) throw;
        note_error(runtime_, def_.name, error, sender_.status_);
      }
      if (!std::exchange(has_failed, true)) ++failing_steps_;
    }
    if (has_failed && --failing_steps_ == 0) note_recovery(def_.name, sender_.status_);
  }

  // Writes each period as it closes.
  Task<> keep_writing() {
    while (true) {
      if (next_ > lake_.first) {
        co_await persist([this] { return files_.note_complete_before(next_, [this] { return save(); }); });
        sender_.status_.sent_through = next_;
      }
      while (closed_before() <= next_) co_await clock_.changed().wait();
      const TimeRange closed{next_, closed_before()};
      FindPeriods::Reply found;
      co_await persist([&] -> Task<> { found = co_await find_periods({closed}); });
      check_not_cut(found.cutoff);
      if (!co_await write_all(found.periods, Write::kIfIncomplete))
        check_not_cut(*found.periods.begin() + lake_.period);
      next_ = std::min(closed.end, searched_before(found));
    }
  }

  Task<> keep_noting_expiry() {
    for (Timestamp noted = lake_.began;;) {
      const auto expired_before = [&] { return lake_.edge_from(marks().kept_from()); };
      while (expired_before() <= noted) co_await clock_.changed().wait();
      noted = expired_before();
      co_await persist([&] { return files_.note_expired_before(noted); });
    }
  }

  // The clock's history grows coarser with age, so each restatement is taken from it at once.
  Task<> keep_hearing() {
    while (true) {
      co_await clock_.changed().wait();
      if (last_loss() != last_loss_) throw Error(sqlstate::kUnavailable, "it begins again after a loss");
      hear_of_changes();
    }
  }

  void hear_of_changes() {
    if (log().done <= heard_) return;
    for (const TimeRange periods : changed_after(std::exchange(heard_, log().done))) add_changed(periods);
    // These are open again, so their erasures count as no change.
    if (const Timestamp open_from = closed_before(); open_from < begun_before_) {
      add_changed({open_from, begun_before_});
      trusts_partitions_ = false;
    }
    sender_.news_.notify();
  }

  // The periods that were closed when a later restatement's changes reached them.
  std::vector<TimeRange> changed_after(uint32_t restated) const {
    std::vector<TimeRange> changed;
    for (const partition::Change& change : log().changes.after(restated)) {
      const TimeRange periods{lake_.edge_by(change.times.begin),
                              std::min(lake_.edge_from(change.times.end), lake_.edge_by(change.seal))};
      if (change.reaches({}) && periods.begin < periods.end) changed.push_back(periods);
    }
    return changed;
  }

  void add_changed(TimeRange times) {
    times.begin = std::max(times.begin, lake_.first);
    if (times.begin < times.end) changed_.add(times);
  }

  // How long a change may wait. It must be written well before the lake's hold on its records expires. That
  // goes by event time, so a shorter retention or a leap of the watermark can use it up at once.
  Duration patience() const {
    const std::optional<Duration> retention = router_.table(lake_.table)->options.retention;
    if (!retention) return lake_.rewrite_every;
    const Duration half_hold = checkpoint_.mark().demand.hold(*retention) / 2;
    const Timestamp at_risk_before = marks().seal() - *retention - half_hold;
    const Timestamp whole_from = lake_.edge_from(marks().kept_from());
    if (whole_from < at_risk_before && changed_.overlaps({whole_from, at_risk_before})) return 0us;
    return std::min(lake_.rewrite_every, half_hold);
  }

  // The files that a later `from` gives up still get the changes that came before it. An erasure among those
  // had no cause to warn of them, and VACUUM waits for this, since `restated_` stands still meanwhile.
  Task<> settle_given_up() {
    if (followed_from() == lake_.first) co_return;
    co_await persist([this] { return partition::await_restatement(router_, lake_.table); });
    co_await persist([this] { return catch_up_with_clock(); });
    Times changed;
    for (const TimeRange periods : changed_after(restated_)) changed.add(periods);
    const Timestamp from = std::max(followed_from(), lake_.edge_from(marks().kept_from()));
    changed = changed.within({std::min(from, lake_.first), lake_.first});
    std::set<Timestamp> begun;
    co_await persist([&] -> Task<> { begun = co_await files_.begun_within(changed); });
    co_await write_all(begun, trusts_partitions_ ? Write::kIfChanged : Write::kAlways);
    followed_from() = lake_.first;
    co_await persist([this] { return save(); });
  }

  // Writes the periods again whose records have changed.
  Task<> keep_rewriting() {
    co_await settle_given_up();
    for (Instant began_at = runtime_.now(), ended_at = began_at, quiet_until = began_at;;) {
      while (heard_ == restated_ && changed_.empty()) co_await sender_.news_.wait();
      if (ended_at > began_at)
        quiet_until = began_at + patience() - (ended_at - began_at) - kRestatingTimeMax;
      if (!changed_.empty() && sender_.urged_ <= restated_ && runtime_.now() < quiet_until) {
        // A shorter retention may end the wait too.
        co_await sender_.news_.wait_until(std::min(quiet_until, runtime_.now() + kRestatingTimeMax));
        continue;
      }
      const uint32_t through = heard_;
      if (!changed_.empty()) {
        began_at = runtime_.now();
        co_await rewrite(std::exchange(changed_, {}),
                         std::exchange(trusts_partitions_, true) ? Write::kIfChanged : Write::kAlways);
        ended_at = runtime_.now();
      }
      restated_ = through;
      co_await persist([this] { return save(); });
    }
  }

  enum class Write : uint8_t { kIfIncomplete, kIfChanged, kAlways };

  Task<> rewrite(Times changed, Write which) {
    const Times whole = changed.within({.begin = lake_.edge_from(marks().kept_from())});
    Times unbegun = whole.within({.end = closed_before()});
    // A period that has no record any more may have files, or a deposed writer may be about to make them.
    std::set<Timestamp> periods;
    co_await persist([&] -> Task<> { periods = co_await files_.begun_within(whole); });
    Times begun;
    for (const Timestamp period : periods) begun.add({period, period + lake_.period});
    for (unbegun = unbegun.without(begun); !unbegun.empty();) {
      FindPeriods::Reply found;
      co_await persist([&] -> Task<> { found = co_await find_periods(unbegun.ranges()); });
      unbegun = unbegun.within({.begin = searched_before(found)});
      periods.insert(found.periods.lower_bound(found.cutoff), found.periods.end());
    }
    co_await write_all(periods, which);
    // Only a hold that has expired lets retention take a period whose change is owed.
    co_await persist([this] { return save(); });
    co_await persist([this] { return catch_up_with_clock(); });
    check_not_overtaken(changed);
  }

  Timestamp searched_before(const FindPeriods::Reply& found) const {
    return found.periods.size() < FindPeriods::kPeriodsMax ? kEndOfTime
                                                           : *found.periods.rbegin() + lake_.period;
  }

  Task<FindPeriods::Reply> find_periods(std::vector<TimeRange> times) {
    FindPeriods::Reply all;
    const partition::TablePtr table = router_.table(lake_.table);
    const std::vector<PartitionId> missing = co_await partition::scatter(
        router_, lake_.table, table->partition_ids(), kLeaderPatience,
        [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<partition::Redirects>> {
          Result<FindPeriods::Reply> reply = co_await router_.rpc().call(
              std::move(node), FindPeriods{def_.id, std::move(partitions), times}, kCallTimeMax);
          if (!reply) co_return std::unexpected(reply.error());
          all.periods.merge(reply->periods);
          all.cutoff = std::max(all.cutoff, reply->cutoff);
          co_return reply->redirected;
        });
    if (!missing.empty()) throw partition::unreachable(*table, missing);
    while (all.periods.size() > FindPeriods::kPeriodsMax) all.periods.erase(std::prev(all.periods.end()));
    co_return all;
  }

  // False if retention has cut into one.
  Task<bool> write_all(const std::set<Timestamp>& periods, Write which) {
    const std::vector<Timestamp> starts(periods.begin(), periods.end());
    bool are_whole = true;
    co_await for_each_index(runtime_, starts.size(), kPeriodsAtOnce, [&](size_t i) -> Task<> {
      if (!co_await write(starts[i], which)) are_whole = false;
    });
    co_return are_whole;
  }

  Task<bool> write(Timestamp start, Write which) {
    // Two writers of one file would only fence each other out.
    while (!being_written_.insert(start).second) co_await unlocked_.wait();
    bool is_complete = false;
    co_await persist([&] -> Task<> {
      is_complete = co_await files_.is_complete(start);
      if (!is_complete) co_await files_.note_begun(start);
    });
    WritePeriod request{.publication = def_.id, .period = {start, start + lake_.period}};
    request.sealed_through = std::min(request.period.end, marks().seal());
    if (is_complete && which == Write::kIfChanged) request.restated = restated_;
    const bool is_only_copy = is_complete && start < expired_before_;
    if (!is_only_copy && (!is_complete || which != Write::kIfIncomplete || start < begun_before_))
      request.partitions = router_.table(lake_.table)->partition_ids();
    bool is_cut = false;
    co_await persist([&] -> Task<> {
      while (!request.partitions.empty()) co_await write_some(request, is_cut);
      if (!is_complete && !is_cut) co_await files_.note_complete(start);
    });
    being_written_.erase(start);
    unlocked_.notify();
    co_return !is_cut;
  }

  // Takes the partitions that are done out of the request. Throws if there are none, or a write has failed.
  Task<> write_some(WritePeriod& request, bool& is_cut) {
    const std::vector<PartitionId> asked = request.partitions;
    std::optional<Error> failure;
    co_await partition::scatter(
        router_, lake_.table, asked, kLeaderPatience,
        [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<partition::Redirects>> {
          WritePeriod share = request;
          share.partitions = std::move(partitions);
          const Result<WritePeriod::Reply> reply =
              co_await router_.rpc().call(std::move(node), share, kCallTimeMax);
          if (!reply) co_return std::unexpected(reply.error());
          std::erase_if(request.partitions, [&](PartitionId id) { return reply->done.contains(id); });
          note_rows(runtime_, reply->rows, sender_.status_);
          is_cut |= reply->is_cut;
          if (reply->failure) failure = reply->failure;
          co_return reply->redirected;
        });
    if (failure) throw Error(*failure);
    if (request.partitions == asked) throw partition::unreachable(*router_.table(lake_.table), asked);
  }

  LakeSender& sender_;
  const Surroundings& surroundings_;
  partition::Router& router_;
  Runtime& runtime_;
  const catalog::PublicationDef& def_;
  const catalog::Lake& lake_;
  partition::ClockFollower& clock_;
  Checkpoint checkpoint_;
  LakeFiles files_;

  Timestamp next_;         // The earlier periods have been written.
  uint32_t restated_ = 0;  // The files have the changes through this one.
  uint32_t heard_ = 0;     // The later changes through this one are in `changed_`, or are being written.
  Times changed_;          // Whole periods.
  bool trusts_partitions_ = true;  // To tell which of them have a change in those.
  uint32_t last_loss_ = 0;
  Timestamp begun_before_ = kBeginningOfTime;    // Earlier periods may have been written before a loss.
  Timestamp expired_before_ = kBeginningOfTime;  // Likewise expired, though the cutoff has gone back since.
  std::set<Timestamp> being_written_;
  Signal unlocked_;
  size_t failing_steps_ = 0;
};

LakeSender::LakeSender(const Surroundings& surroundings, Sender::Def def)
    : surroundings_(surroundings),
      runtime_(surroundings.router.runtime()),
      def_(std::move(def)),
      lake_(catalog::lake_of(*def_).value()),
      clock_(surroundings.partitions.clock(lake_.table)),
      status_{.node = surroundings.router.rpc().self()},
      news_(runtime_) {
  tasks_.spawn(keep_sending());
}

Task<> LakeSender::keep_sending() {
  for (Backoff backoff(kBackoffMax);; co_await backoff.wait(runtime_)) {
    try {
      Attempt attempt(*this);
      co_await attempt.run();
    } catch (const std::exception& thrown) {
      const Error error = as_error(runtime_, thrown);
      if (!status_.is_troubled()) backoff = Backoff(kBackoffMax);
      note_error(runtime_, def_->name, error, status_);
    }
  }
}

bool LakeSender::flush(uint32_t restated) {
  if (restated > urged_) {
    urged_ = restated;
    news_.notify();
  }
  return restated_ >= (restated == 0 ? urged_ : restated);
}

SenderStatus LakeSender::status() const {
  SenderStatus status = status_;
  const Timestamp watermark = clock_->reading().marks.seal();
  if (!status.sent_through || watermark == kBeginningOfTime) return status;
  const Timestamp next_end = *status.sent_through + lake_.period;
  status.lag = watermark < next_end ? 0us : std::max<Duration>(watermark - next_end, 1us);
  return status;
}

}  // namespace millrace::publication
