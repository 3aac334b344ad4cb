#include "grid/check/checker.h"

#include <fmt/format.h>

#include "grid/check/parallel.h"

namespace millrace::grid {
namespace {

// Walks through event time in steps, so that it holds only the totals that open windows need.
class Checker {
 public:
  Checker(const Workload& workload, const Ledger& ledger, Findings& wrong)
      : workload_(workload),
        ledger_(ledger),
        wrong_(wrong),
        chunks_(std::min(workload.options().feeds, 64)) {}

  const Totals& track(const Query& query) {
    const auto [found, added] = shared_.try_emplace(Totals::signature(query), Totals(query));
    if (added) all_totals_.push_back(&found->second);
    found->second.reach = std::max(found->second.reach, query.size);
    return found->second.totals;
  }

  void follow(const Finals& finals) {
    const int64_t earliest = workload_.options().begin - kJitterMax;
    const Query& query = finals.query;
    const int64_t first_start = ((earliest - query.size) / query.slide + 1) * query.slide;
    if (query.reach != 0) {
      reach_ = query.reach;
      last_readings_.resize(workload_.fleet().meters() + kDistrictCount);
    }
    views_.push_back({&finals, &track(query), first_start + query.size});
  }

  Verdict run() {
    if (all_totals_.empty()) return {};
    constexpr int64_t kRecordsPerStep = 1'500'000;
    const WorkloadOptions& options = workload_.options();
    const int64_t step = std::min(kRecordsPerStep * kReportPeriod / options.meters, kMinute);
    for (int64_t from = options.first_due(); from < options.end; from += step) {
      in_parallel(chunks_.size(), [&](size_t i) { generate(i, from, from + step); });
      in_parallel(all_totals_.size(),
                  [&](size_t i) { add_chunks(*all_totals_[i], std::max(from, options.begin) - kJitterMax); });
      const int64_t complete = from + step < options.end ? from + step - kJitterMax : options.end;
      in_parallel(views_.size(), [&](size_t i) { check_through(views_[i], complete); });
    }
    for (const View& view : views_) check_for_strays(view);
    return {windows_checked_, rows_checked_};
  }

 private:
  struct Shared {
    Totals totals;
    int64_t reach = 0;  // The longest window that uses them.
  };

  struct View {
    const Finals* finals;
    const Totals* totals;
    int64_t next_end;
    size_t finals_seen = 0;
  };

  struct Reading {
    int64_t time = 0;
    int64_t load = kNull;
  };

  // A meter's records must come in order.
  int64_t load_change(int64_t meter, const Record& record) {
    const Reading last = std::exchange(last_readings_[meter], {record[kTs], record[kLoad]});
    const bool has_both = last.load != kNull && record[kLoad] != kNull && record[kTs] - last.time <= reach_;
    return has_both ? record[kLoad] - last.load : kNull;
  }

  void generate(size_t chunk, int64_t from, int64_t to) {
    for (Columns& district : chunks_[chunk]) {
      for (auto& column : district) column.clear();
    }
    const auto add = [&](int64_t meter, const Record& record, int64_t first_sent) {
      Columns& columns = chunks_[chunk][record[kDistrict]];
      for (size_t i = 0; i < record.size(); ++i) columns[i].push_back(record[i]);
      columns[kFirstSent].push_back(first_sent);
      if (reach_ != 0) columns[kLoadChange].push_back(load_change(meter, record));
    };
    const WorkloadOptions& options = workload_.options();
    for (auto feed = static_cast<int>(chunk); feed < options.feeds; feed += std::ssize(chunks_)) {
      std::vector<Delivery> saved;
      for (const ReadingId id : workload_.due_between(feed, from, to)) {
        if (ledger_.saved(id)) saved.push_back({id, false, options.hub && ledger_.is_corrected(id)});
      }
      for (auto delivery = saved.begin(); Record& record : workload_.records(saved)) {
        if (options.hub) workload_.topology().place(record);
        const ReadingId id = delivery++->id;
        add(id.meter, record, workload_.sendings(id).first);
      }
    }
    if (chunk != 0 || from != options.first_due()) return;
    // Each round's are stamped before the last one's.
    for (int64_t round = workload_.probe_rounds(); round-- > 0;) {
      for (const Record& record : workload_.probes(round))
        add(workload_.fleet().meters() + record[kDistrict], record, workload_.probed_at(round));
    }
  }

  void add_chunks(Shared& shared, int64_t checked_through) const {
    if (shared.reach != 0) shared.totals.forget_before(checked_through - shared.reach);
    shared.totals.add(chunks_);
  }

  void check_through(View& view, int64_t complete) {
    for (; view.next_end <= complete; view.next_end += view.finals->query.slide) {
      if (std::string fault = check_window(view); !fault.empty())
        report(*view.finals, view.next_end, std::move(fault));
    }
  }

  // The ledger takes other shares' records for saved, which they are not if such a share has died.
  void report(const Finals& finals, int64_t end, std::string fault) {
    using enum Findings::Kind;
    Findings::Kind kind = finals.by_end.contains(end) ? kWrong : kMissing;
    if (const auto feeds = finals.missing_feeds.find(end); feeds != finals.missing_feeds.end()) {
      kind = kWithoutFeed;
      fault = fmt::format("it closed without the feeds {}, so {}", feeds->second, fault);
    }
    wrong_.add(fmt::format("{}, window ending {}: {}\n  {}", finals.view, time_text(end), fault,
                           select_sql(finals.query, "readings", {})),
               kind);
  }

  std::string check_window(View& view) {
    const Finals& finals = *view.finals;
    const Query& query = finals.query;
    const int64_t end = view.next_end;
    const auto found = finals.by_end.find(end);
    const bool arrived = found != finals.by_end.end();
    if (arrived) ++view.finals_seen;
    // The watermark stops at the run's end, so the rows of any later window were owed.
    const int64_t horizon = workload_.options().end - finals.restate_within_slides * query.slide;
    if (finals.changed.contains(end) && end <= horizon) return {};
    if (!finals.sampled(end)) {
      return !arrived && !query.having && view.totals->has_records(end - query.size, end) ? "no final came"
                                                                                          : "";
    }
    const Answer expected = view.totals->answer(query, end - query.size, end);
    if (!arrived && expected.keys.empty()) return {};
    ++windows_checked_;
    rows_checked_ += std::ssize(expected.keys);
    return arrived ? difference(found->second, expected, query.aggregates.size()) : "no final came";
  }

  void check_for_strays(const View& view) {
    const size_t strays = view.finals->by_end.size() - view.finals_seen;
    if (strays > 0)
      wrong_.add(
          fmt::format("{}: {} finals are for windows that should have none", view.finals->view, strays));
  }

  const Workload& workload_;
  const Ledger& ledger_;
  Findings& wrong_;
  std::vector<Chunk> chunks_;
  std::map<Totals::Signature, Shared> shared_;
  std::vector<Shared*> all_totals_;
  std::vector<View> views_;
  int64_t reach_ = 0;                   // Of the one view that may have one.
  std::vector<Reading> last_readings_;  // By meter.
  std::atomic<int64_t> windows_checked_ = 0;
  std::atomic<int64_t> rows_checked_ = 0;
};

}  // namespace

bool Finals::sampled(int64_t end) const {
  if (!is_checked) return false;
  // Views take turns, so that every stretch of time is looked at.
  return query.slide >= kHour || (end / query.slide + std::hash<std::string>()(view)) % sample_every == 0;
}

Verdict check_answers(const Workload& workload, const Ledger& ledger, std::span<const Finals* const> finals,
                      std::span<const Consultation> consultations, Findings& wrong_windows,
                      Findings& wrong_answers) {
  Checker checker(workload, ledger, wrong_windows);
  const auto sent_before = [&](Query query, int64_t time) -> const Totals& {
    if (time != INT64_MAX) query.filters.push_back({.term = {kFirstSent}, .greatest = time - 1});
    return checker.track(query);
  };
  for (const Consultation& each : consultations) {
    for (const int64_t time : {each.surely_before, each.possibly_before})
      sent_before(each.question.query, time);
  }
  for (const Finals* view : finals) {
    if (view->is_checked) checker.follow(*view);
  }
  const Verdict verdict = checker.run();
  for (const auto& [question, answer, surely_before, possibly_before] : consultations) {
    const Query& query = question.query;
    const std::string fault =
        excess(answer, question, sent_before(query, surely_before).answer(query, 0, INT64_MAX),
               sent_before(query, possibly_before).answer(query, 0, INT64_MAX));
    if (!fault.empty()) wrong_answers.add(fmt::format("{}\n  {}", fault, question.sql));
  }
  return verdict;
}

}  // namespace millrace::grid
