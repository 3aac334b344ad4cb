#include "partition/clock/hold_table.h"

#include <algorithm>

#include "base/finalized.h"

namespace millrace::partition {
namespace {

using Name = std::function<std::string()>;

Name named(const char* text) {
  return [text] { return std::string(text); };
}

Timestamp needed_from(const Hold& hold) {
  return std::max({hold.needed_from, hold.begins_at, kBeginningOfTime});
}

// The start of the first window that `cutoff` has left whole. Nothing can ever show an earlier one.
Timestamp first_whole_start(const ViewWindows::Divide& divide, Timestamp cutoff) {
  return divide && cutoff > kBeginningOfTime ? divide(cutoff).first_whole.begin : kBeginningOfTime;
}

// Has one function for each kind of consumer.
class Lister {
 public:
  Lister(const ClockRecord& record, const Outlook& outlook)
      : record_(record),
        marks_(record.marks),
        log_(record.marks.restatements),
        outlook_(outlook),
        due_(outlook.due()),
        windows_(outlook.catalog_version >= record.catalog_version ? outlook.windows.get() : nullptr) {}

  HoldTable list() && {
    add_retention();
    add_statements();
    for (const RollupMark& rollup : marks_.rollups.all()) add_rollup(rollup);
    add_views();
    for (const auto& [id, publication] : record_.publications.by_id) {
      if (!record_.erasures.followers.contains(id)) add_publication(publication);
    }
    add_erasures();
    return std::move(holds_);
  }

 private:
  // For a need that only keeps further records from falling due. A new leader has had no reports yet, so
  // such a need would otherwise take retention back at every failover.
  Timestamp from_now_on(Timestamp time) const { return std::max(time, marks_.expiring_before); }

  // The last restatement that subscribers have had their time to get.
  uint32_t restated_for_subscribers() const { return published_value(record_.restated).value_or(log_.done); }

  void add(Name name, Timestamp needed_from) { holds_.push_back({std::move(name), needed_from}); }

  void add_retention() {
    const TableOptions& options = outlook_.options;
    if (!options.retention) return add(named(""), kBeginningOfTime);
    if (options.retention_in_doubt)
      return add(named("a restore or an accepted loss of the catalog, until it is set again"),
                 kBeginningOfTime);
    if (outlook_.cluster_time == kBeginningOfTime)
      return add(named("too few nodes to tell the time"), kBeginningOfTime);
    add(named(""), outlook_.cluster_time - *options.retention);
    add(named("a leap of the cluster's clock"), due_);
    // A catalog that this node has yet to get may have lengthened the retention.
    if (!outlook_.catalog_is_confirmed || outlook_.catalog_version < record_.catalog_version)
      add(named("the catalog, until it answers"), marks_.expiring_before);
    // A window is saved only once, so it stays while its records do: a longer retention could yet want it.
    if (outlook_.saves_windows)
      add(named("the records of its windows, or a view on them"), record_.outlived_before);
    // Which windows are restated, and which stay as they were, goes by the present cutoff.
    if (record_.has_new_meaning) add(named("an upgrade, until its views are restated"), marks_.cutoff);
  }

  void add_statements() {
    for (const StatementHold& hold : std::views::values(record_.statement_holds))
      holds_.push_back({.name = [&hold] { return hold.reason; }, .changing_from = hold.from});
    // Once a statement has ended, nobody knows what it changed until a restatement has numbered that.
    holds_.push_back({.name = named("a recent change, which is being restated"),
                      .changes = Hold::Changes::kSaved,
                      .restated = log_.done});
  }

  // A window's records stay until it is saved and the last of them is due, so that every record which the
  // table takes counts in it.
  void add_rollup(const RollupMark& rollup) {
    if (!rollup.needs_records) return;
    const SavedWindows& saved = rollup.saved;
    const Duration size = rollup.window_size;
    const Timestamp unsaved = log_.losses_after(saved.restated).empty()
                                  ? log_.changes.holds_from_after(saved.restated)
                                  : kBeginningOfTime;
    Hold hold{.changes = Hold::Changes::kSaved, .restated = saved.restated, .reach = size};
    if (windows_ != nullptr && windows_->of_rollup.contains(rollup.view))
      hold.begins_at = first_whole_start(windows_->of_rollup.at(rollup.view),
                                         std::min(rollup.from - rollup.reach, marks_.cutoff));
    hold.needed_from = std::min(std::min(due_, saved.through) - size,
                                from_now_on(std::min(unsaved, outlook_.unchanged_before) - size));
    const bool is_behind = hold.unfollowed_from(log_) < due_ ||
                           saved.restated < record_.awaited_by_cutoff() || unsaved < due_ ||
                           (saved.through < due_ && due_ <= marks_.watermark);
    if (is_behind) {
      hold.name = [&rollup] {
        return fmt::format("view {}, which has yet to save its windows", rollup.name);
      };
    } else {
      hold.name = name_of_view(rollup.name, marks_.watermark < due_);
    }
    holds_.push_back(std::move(hold));
  }

  // Records stay until every window that has them is final, and subscribers have had time to get it.
  void add_views() {
    Duration longest = std::max(record_.window_size_max, record_.dropped_size);
    if (longest == 0s) return;
    const std::optional<Timestamp> published = published_value(record_.published);
    const auto add_size = [&](Name name, Duration size, Timestamp begins_at = kBeginningOfTime) {
      holds_.push_back({.name = std::move(name),
                        .needed_from = published ? *published - size : marks_.expiring_before,
                        .begins_at = begins_at});
    };
    if (record_.dropped_size > 0s)
      add_size(named("a view that 0.2.0 or earlier dropped, until it is changed"), record_.dropped_size);
    if (windows_ != nullptr) {
      for (const ViewWindows::Kind& kind : windows_->kinds)
        add_size(name_of_finals(kind.view, kind.size), kind.size,
                 first_whole_start(kind.divide, marks_.cutoff));
    } else if (record_.window_size_max > 0s) {
      add_size(name_of_finals(record_.longest_view, record_.window_size_max), record_.window_size_max);
    }
    for (const ViewHold& shortened : record_.shortened) {
      if (shortened.until == kBeginningOfTime) continue;
      add_size(named("a view whose windows were lately made shorter"), shortened.of.former_size);
      longest = std::max(longest, shortened.of.former_size);
    }
    holds_.push_back({.name = named("a recent change, which subscribers may have yet to get"),
                      .changes = Hold::Changes::kSent,
                      .restated = restated_for_subscribers(),
                      .reach = longest,
                      .expiry = kPublishingTime + longest});
  }

  void add_publication(const PublicationMark& publication) {
    const PublicationDemand& demand = publication.demand;
    const Duration size = demand.window_size;
    Timestamp begins_at = demand.from - size;
    if (windows_ != nullptr && windows_->of_publication.contains(demand.id)) {
      const ViewWindows::Published& windows = windows_->of_publication.at(demand.id);
      begins_at = std::max(begins_at,
                           first_whole_start(windows.divide, std::min(windows.retained_from, marks_.cutoff)));
    }
    const uint32_t restated = std::max(publication.progress.restated, publication.overtaken_through);
    Hold hold{.name = name_of_lagging(demand),
              .changes = Hold::Changes::kSent,
              .restated = restated,
              .reach = size,
              .begins_at = begins_at,
              .expiry = demand.hold(outlook_.options.retention.value_or(Duration::max())),
              .publication = demand.id};
    if (size > 0s) {
      hold.needed_from = from_now_on(
          std::min(publication.progress.needed_from, log_.changes.holds_from_after(restated) - size));
      // As a roll-up's, its windows stay whole while the table can take a record for them, and it has as long
      // as a subscriber to send that. This is bounded whatever the destination does, so it has no expiry.
      const Timestamp changing_from =
          std::min(outlook_.unchanged_before,
                   log_.changes.holds_from_after(std::max(restated, restated_for_subscribers())));
      holds_.push_back({.name = [&demand] { return "publication " + demand.name; },
                        .needed_from = std::min(due_ - size, from_now_on(changing_from - size)),
                        .begins_at = begins_at});
    }
    holds_.push_back(std::move(hold));
  }

  // Saved windows stay until an erasure has ended, and all its followers have it.
  void add_erasures() {
    const ErasureMarks& erasures = record_.erasures;
    const auto add_all = [this](const char* name) {
      holds_.push_back({.name = named(name), .changing_from = kBeginningOfTime});
    };
    if (!erasures.calls.empty()) add_all("an erasure");
    // In layout 7 nothing tells this clock of an erasure that a publication has yet to send.
    // A new leader may take reports before it has an outlook.
    const bool may_save_windows = outlook_.saves_windows || outlook_.catalog_version == 0;
    if (!has_layout_8() && may_save_windows && !record_.publications.by_id.empty())
      add_all("a publication, until the upgrade is finalized");
    for (const auto& [id, follower] : erasures.followers) {
      if (!erasures.is_behind(follower)) continue;
      if (id == ErasureMarks::kRollups) {
        add_all("an erasure, which a roll-up on it has yet to save");
        continue;
      }
      // Many windows can fall due at once, so a publication's hold counts in the time that they have waited.
      // After that, only those stay that are past the retention by less than the hold.
      const PublicationDemand& demand = record_.publications.by_id.at(id).demand;
      const Duration hold =
          std::max(demand.hold(outlook_.options.retention.value_or(Duration::max())), kSendingTimeMin);
      const bool has_expired =
          follower.awaited_since && *follower.awaited_since < outlook_.confirmed_time - hold;
      holds_.push_back(
          {.name = name_of_lagging(demand), .changing_from = has_expired ? due_ - hold : kBeginningOfTime});
    }
  }

  static Name name_of_lagging(const PublicationDemand& demand) {
    return [&demand] { return fmt::format("publication {}, which is behind", demand.name); };
  }

  Name name_of_finals(const std::string& view, Duration size) const {
    const std::optional<Timestamp> watermark = marks_.watermark;
    if (watermark >= due_ && outlook_.merged_through < due_) return named("a view whose finals are behind");
    // Its windows alone are the cause if even the freshest watermark would not do.
    const bool is_too_long = outlook_.options.lateness + size > outlook_.options.retention;
    return name_of_view(view, watermark < (is_too_long ? due_ : due_ + size));
  }

  // A lake's periods count as a view's windows, and it comes as "publication lake".
  static std::string titled(const std::string& view) {
    return view.starts_with("publication ") ? view : "view " + view;
  }

  Name name_of_view(const std::string& view, bool waits_for_watermark) const {
    if (!waits_for_watermark) return [&view] { return titled(view); };
    return [&view, &record = record_] {
      const auto feed = std::ranges::find_if(
          record.feeds, [&](const auto& known) { return record.holds_watermark(known.second); });
      return fmt::format("{}, which waits for {}", titled(view),
                         feed == record.feeds.end() ? "the watermark" : "feed " + feed->first);
    };
  }

  const ClockRecord& record_;
  const ClockState& marks_;
  const RestatementLog& log_;
  const Outlook& outlook_;
  Timestamp due_;
  const ViewWindows* windows_;  // Null if they are of an older catalog than the record.
  HoldTable holds_;
};

}  // namespace

Timestamp Hold::unfollowed_from(const RestatementLog& log) const {
  const Timestamp changed = log.changes.earliest_after(restated);
  return changed == kEndOfTime ? changed : std::max({changed - reach, begins_at, kBeginningOfTime});
}

Outlook::Outlook(const Moment& moment, Timestamp confirmed_time)
    : cluster_time(moment.cluster_time),
      confirmed_time(confirmed_time),
      options(moment.options),
      catalog_version(moment.views.catalog_version),
      catalog_is_confirmed(moment.catalog_is_confirmed),
      saves_windows(moment.saves_windows),
      merged_through(moment.merged_through),
      unchanged_before(moment.unchanged_before),
      windows(moment.views.window_ends.views) {}

Timestamp Outlook::due() const {
  const std::optional<Duration> retention = options.deletes_after();
  return retention && cluster_time > kBeginningOfTime
             ? std::max(confirmed_time - *retention, kBeginningOfTime)
             : kBeginningOfTime;
}

HoldTable holds_of(const ClockRecord& record, const Outlook& outlook) {
  return Lister(record, outlook).list();
}

Limit lasting_limit(const HoldTable& holds) {
  Limit limit;
  for (const Hold& hold : holds) {
    if (!hold.expiry) limit.lower(needed_from(hold), hold);
  }
  return limit;
}

Limit due_limit(const HoldTable& holds) {
  Limit limit = lasting_limit(holds);
  const Timestamp lasting = limit.from;
  for (const Hold& hold : holds) {
    if (hold.expiry) limit.lower(std::max(needed_from(hold), lasting - *hold.expiry), hold);
  }
  return limit;
}

}  // namespace millrace::partition
