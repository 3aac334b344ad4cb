#include "grid/run/results.h"

#include <fmt/format.h>

#include <cmath>

namespace millrace::grid {
namespace {

double ratio(double amount, double per) { return per > 0 ? amount / per : std::nan(""); }
double cpu_between(const Sample& from, const Sample& to) {
  return to.usage.cpu_seconds - from.usage.cpu_seconds;
}
double rate_between(const Sample& from, const Sample& to) {
  return ratio(to.saved - from.saved, in_seconds(to.at - from.at));
}

class FigureList {
 public:
  void add(std::string name, double value, int decimals = 0) {
    figures.emplace_back(std::move(name),
                         std::isfinite(value) ? fmt::format("{:.{}f}", value, decimals) : "null");
  }

  void add_delays(std::string_view name, const Delays& delays) {
    const Delays::Summary summary = delays.summarize();
    for (const auto& [part, ms] :
         {std::pair("p50", summary.p50_ms), {"p99", summary.p99_ms}, {"max", summary.max_ms}}) {
      add(fmt::format("{}_{}_ms", name, part), summary.weight > 0 ? ms : std::nan(""), 1);
    }
  }

  Figures figures;
};

// The last at or before `time`, or else the first.
const Sample& sample_at(const Results& results, Instant time) {
  return *std::prev(
      std::ranges::upper_bound(results.samples, std::max(time, results.samples.front().at), {}, &Sample::at));
}

// The second half of the load, when finals flow and storage is busy.
const Sample& halfway(const Results& results) {
  return sample_at(results, results.start + (results.load_ended.at - results.start) / 2);
}

double worst_second_share(const Results& results, const RunOptions& options) {
  const double offered =
      options.pace.speed * options.workload.meters * kSecond / kReportPeriod / options.shares;
  double worst = std::nan("");
  for (Instant from = results.start + 1s; from + 1s < results.load_ended.at; from += 1s) {
    worst = std::fmin(worst, results.acknowledgements.summarize(from, from + 1s).weight / offered);
  }
  return worst;
}

double total_of(const Results& results, std::initializer_list<std::string_view> counters) {
  double sum = 0;
  for (const auto& [name, value] : results.metrics) {
    for (const std::string_view counter : counters)
      sum += name.starts_with(fmt::format("millrace_{}_total", counter)) ? value : 0;
  }
  return sum;
}

void add_cpu(FigureList& list, const Results& results) {
  const Sample& first = results.samples.front();
  const double cpu = cpu_between(first, results.settled);
  const Sample& middle = halfway(results);
  const double all_shares = ratio(results.table_records, results.settled.saved);
  list.add("records_per_cpu_second", ratio(results.table_records, cpu));
  list.add("steady_records_per_cpu_second", ratio(all_shares * (results.load_ended.saved - middle.saved),
                                                  cpu_between(middle, results.load_ended)));
  list.add("cpu_seconds", cpu, 2);
  list.add("settling_cpu_seconds", cpu_between(results.load_ended, results.settled), 2);
  constexpr std::string_view kPrefix = "millrace_cpu_micros_total{work=\"";
  std::map<std::string, double> micros_of;
  for (const auto& [name, micros] : results.metrics) {
    if (name.starts_with(kPrefix))
      micros_of[name.substr(kPrefix.size(), name.rfind('"') - kPrefix.size())] = micros;
  }
  // Slices are scanned by the same workers as the analysts' queries.
  const auto slices = static_cast<int64_t>(total_of(results, {"window_background_micros"}));
  micros_of["views"] = micros_of["pane"] + micros_of["revision"] + slices;
  micros_of["analyst"] = micros_of["scan"] - slices;
  for (const auto& [work, micros] : micros_of)
    list.add(work + "_ns_per_record", ratio(micros * 1000, results.table_records), 1);
  list.add("analyst_cpu_seconds", micros_of["analyst"] / 1e6, 2);
  list.add("load_cpu_seconds", results.load_cpu_seconds, 1);
}

void add_traffic(FigureList& list, const Results& results) {
  const auto per_record = [&](std::initializer_list<std::string_view> counters) {
    return ratio(total_of(results, counters), results.table_records);
  };
  list.add("scans_per_record", per_record({"window_records_scanned", "window_changes_scanned"}), 2);
  list.add("sent_bytes_per_record", per_record({"network_sent_bytes"}), 1);
  list.add("written_bytes_per_record",
           per_record({"log_written_bytes", "lsm_flushed_bytes", "lsm_merged_bytes", "lsm_copied_bytes"}), 1);
  list.add("merges_per_record", ratio(per_record({"lsm_merged_bytes"}), per_record({"lsm_flushed_bytes"})),
           2);
}

// A backlog lasts from the burst's beginning, or the outage's end, until acknowledgements are prompt again.
void add_backlog(FigureList& list, const Results& results, const PaceOptions& options) {
  constexpr Duration kPrompt = 1s;
  constexpr Duration kStretch = 5s;
  const bool has_outage = options.outage_seconds > 0;
  const Instant from = Pace{options, results.start}.after(
      has_outage ? options.outage_at_seconds + options.outage_seconds : options.burst_at_seconds);
  const Delays& all = results.acknowledgements;
  const Instant to = std::max(from, all.last_slower_than(kPrompt));
  list.add("backlog_seconds", in_seconds(to - from), 1);
  list.add("backlog_records_per_second", ratio(all.summarize(from, to).weight, in_seconds(to - from)));
  double worst = std::nan("");
  for (Instant begin = from; begin + kStretch <= to; begin += 1s)
    worst = std::fmin(worst, all.summarize(begin, begin + kStretch).weight / in_seconds(kStretch));
  list.add("backlog_worst_records_per_second", worst);
  if (!has_outage) return;
  const Delays::Summary returned = results.backlog_acknowledgements.summarize(from);
  list.add("backlog_first_ack_ms",
           returned.weight > 0 ? 1000 * in_seconds(returned.first_ended - from) : std::nan(""), 1);
  list.add_delays("live_ack", results.live_acknowledgements);
}

// Its cost is what the servers used beyond their rate in the seconds before it.
void add_resend(FigureList& list, const Results& results, const RunOptions& options) {
  const Delays::Summary resent = results.resend_acknowledgements.summarize();
  const Instant began = Pace{options.pace, results.start}.after(*options.resend_at);
  const Sample& before = sample_at(results, began - 10s);
  const Sample& from = sample_at(results, began);
  const Sample& to = sample_at(results, resent.last_ended + 1s);
  const double cpu =
      cpu_between(from, to) -
      cpu_between(before, from) * ratio(in_seconds(to.at - from.at), in_seconds(from.at - before.at));
  list.add("resend_records", resent.weight);
  list.add("resend_records_per_second", ratio(resent.weight, in_seconds(resent.last_ended - began)));
  list.add("resend_ns_per_record", ratio(cpu * 1e9, resent.weight), 1);
  list.add("new_ns_per_record",
           ratio((cpu_between(results.samples.front(), results.settled) - cpu) * 1e9, results.table_records),
           1);
}

}  // namespace

std::string progress_line(const Results& results, const Sample& from, const Sample& to) {
  const Delays::Summary finals = results.finals_from_due.summarize(from.at, to.at);
  return fmt::format(
      "{:5.0f} s  {:9.0f} records/s  {:5.2f} cores  ack p99 {:6.1f} ms  {:5} finals, worst {:5.0f} ms  {:5} "
      "revisions  {:5} components  {:6} MB",
      in_seconds(to.at - results.start), rate_between(from, to),
      ratio(cpu_between(from, to), in_seconds(to.at - from.at)),
      results.acknowledgements.summarize(from.at, to.at).p99_ms, finals.weight, finals.max_ms,
      results.revision_gaps.summarize(from.at, to.at).weight, to.storage.components,
      to.usage.rss_bytes / 1'000'000);
}

std::string timeline_csv(const Results& results) {
  std::string csv =
      "second,records_per_second,server_cores,ack_p99_ms,ack_max_ms,final_max_ms,final_from_due_max_ms,"
      "components,"
      "merge_backlog_bytes,rss_bytes\n";
  for (size_t i = 1; i < results.samples.size(); ++i) {
    const Sample& from = results.samples[i - 1];
    const Sample& to = results.samples[i];
    const auto delay = [&](const Delays& delays, double Delays::Summary::* part) {
      const Delays::Summary summary = delays.summarize(from.at, to.at);
      return summary.weight > 0 ? fmt::format("{:.1f}", summary.*part) : "";
    };
    csv += fmt::format("{:.1f},{:.0f},{:.3f},{},{},{},{},{},{},{}\n", in_seconds(to.at - results.start),
                       rate_between(from, to), ratio(cpu_between(from, to), in_seconds(to.at - from.at)),
                       delay(results.acknowledgements, &Delays::Summary::p99_ms),
                       delay(results.acknowledgements, &Delays::Summary::max_ms),
                       delay(results.finals_from_watermark, &Delays::Summary::max_ms),
                       delay(results.finals_from_due, &Delays::Summary::max_ms), to.storage.components,
                       to.storage.merge_backlog_bytes, to.usage.rss_bytes);
  }
  return csv;
}

std::string findings_text(const Results& results) {
  std::string text;
  for (const Findings* findings : {&results.wrong_windows, &results.wrong_outcomes, &results.wrong_answers}) {
    for (const std::string& finding : findings->first()) text += fmt::format("WRONG: {}\n", finding);
  }
  for (const std::string& error : results.failed_queries.first()) text += fmt::format("FAILED: {}\n", error);
  return text;
}

Figures figures_of(const Results& results, const RunOptions& options) {
  FigureList list;
  const bool measures_servers = options.share == 0;
  if (measures_servers) add_cpu(list, results);
  list.add("records_per_second",
           ratio(results.load_ended.saved, in_seconds(results.load_ended.at - results.start)));
  list.add("worst_second_share", worst_second_share(results, options), 2);
  list.add("feed_share_min", std::ranges::min(results.feed_shares), 2);
  list.add("feed_share_max", std::ranges::max(results.feed_shares), 2);
  list.add("records_sent", results.sent);
  list.add("records_saved", results.load_ended.saved);
  list.add_delays("ack", results.acknowledgements);
  list.add("ack_gap_max_ms", results.acknowledgements.summarize().longest_gap_ms, 1);
  if (options.pace.outage_seconds > 0 || options.pace.burst_seconds > 0)
    add_backlog(list, results, options.pace);
  if (measures_servers && options.resend_at) add_resend(list, results, options);
  list.add_delays("final", results.finals_from_watermark);
  list.add_delays("final_from_due", results.finals_from_due);
  list.add("finals_timed", results.finals_from_due.summarize().weight);
  if (options.workload.hub) {
    list.add_delays("restated", results.restated);
    list.add_delays("restated_whole", results.restated_whole);
    list.add_delays("statement", results.statements);
    list.add("load_topology_seconds", results.load_topology_seconds, 1);
    list.add("load_history_seconds", results.load_history_seconds, 1);
    list.add("history_records", results.history_records);
    list.add("history_components", results.history_components);
  }
  list.add("final_rows", results.final_rows);
  list.add("provisional_rows", results.provisional_rows);
  list.add("revisions", results.revisions);
  list.add_delays("revision_gap", results.revision_gaps);
  list.add("subscriber_resumptions", results.resumptions);
  if (measures_servers) {
    const Storage& storage = results.settled.storage;
    list.add_delays("analyst", results.analysts);
    list.add("table_records", results.table_records);
    list.add("bytes_per_record",
             storage.components > 0 ? ratio(storage.bytes, storage.records) : std::nan(""), 2);
    add_traffic(list, results);
    list.add("pane_sets_suspended", total_of(results, {"window_pane_sets_suspended"}));
    list.add("create_views_seconds", results.create_views_seconds, 1);
    list.add("disk_bytes", results.disk_bytes);
    list.add("components", storage.components);
    list.add("merge_backlog_bytes", results.load_ended.storage.merge_backlog_bytes);
    list.add("unpaid_merge_bytes", storage.merge_backlog_bytes);
    list.add("peak_rss_bytes", results.settled.usage.peak_rss_bytes);
  }
  list.add("sample_every", options.sample_every);
  list.add("check_views", options.check_views);
  list.add("check_seconds", results.check_seconds, 1);
  list.add("rows_checked", results.verdict.rows_checked);
  list.add("provisional_rows_checked", results.provisional_rows_checked);
  list.add("windows_checked", results.verdict.windows_checked);
  list.add("windows_wrong", results.wrong_windows.count());
  list.add("outcomes_wrong", results.wrong_outcomes.count());
  list.add("answers_checked", results.answers_checked);
  list.add("answers_wrong", results.wrong_answers.count());
  list.add("analyst_errors", results.failed_queries.count());
  list.figures.emplace_back("right", results.right() ? "true" : "false");
  return list.figures;
}

}  // namespace millrace::grid
