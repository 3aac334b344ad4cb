// GET /metrics, in Prometheus's text format.

#include <absl/strings/str_replace.h>

#include "catalog/model/row_security.h"
#include "query/deadline.h"
#include "server/http/call.h"

#pragma clang diagnostic ignored "-Wc23-extensions"

namespace millrace::server::http {
namespace {

// A node that can confirm nothing must still be scraped in time.
constexpr Duration kRightsPatience = 500ms;

constexpr char kHelpLines[] = {
#embed "metrics.txt"
};

// By the metrics' names.
const std::map<std::string_view, std::string_view>& help_texts() {
  static const auto kTexts = [] {
    std::map<std::string_view, std::string_view> texts;
    for (const auto part : std::views::split(std::span(kHelpLines), '\n')) {
      const std::string_view line(part);
      if (!line.empty() && !line.starts_with('#'))
        texts[line.substr(0, line.find(' '))] = line.substr(line.find(' ') + 1);
    }
    return texts;
  }();
  return kTexts;
}

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Prometheus wants the samples of one name together, after the lines that describe them.
class Exposition {
 public:
  void add(const std::string& sample, auto value) {
    const std::string name = sample.substr(0, sample.find('{'));
    family(name, name.ends_with("_total") ? "counter" : "gauge") += fmt::format("{} {}\n", sample, value);
  }

  // An empty one is left out, since most nodes lead nothing of most small tables.
  void add_histogram(const std::string& name, std::string_view labels,
                     const partition::Histogram& histogram) {
    if (std::ranges::max(histogram.counts) == 0) return;
    std::string& text = family(name, "histogram");
    uint64_t count = 0;
    for (size_t bucket = 0; const Duration bound : partition::Histogram::kUpperBounds) {
      count += histogram.counts[bucket++];
      text += fmt::format("{}_bucket{{{},le=\"{}\"}} {}\n", name, labels, seconds(bound), count);
    }
    text += fmt::format("{0}_bucket{{{1},le=\"+Inf\"}} {2}\n{0}_sum{{{1}}} {3}\n{0}_count{{{1}}} {2}\n", name,
                        labels, count + histogram.counts.back(), histogram.sum_seconds);
  }

  std::string text() const {
    std::string text;
    for (const auto& [name, lines] : families_) text += lines;
    return text;
  }

 private:
  std::string& family(const std::string& name, std::string_view type) {
    std::string& lines = families_[name];
    if (!lines.empty()) return lines;
    if (help_texts().contains(name)) lines = fmt::format("# HELP {} {}\n", name, help_texts().at(name));
    return lines += fmt::format("# TYPE {} {}\n", name, type);
  }

  std::map<std::string, std::string> families_;
};

std::string label(std::string_view name, const std::string& text) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

void add_table(const Services& services, const partition::TableDef& table, bool counts_records,
               Exposition& metrics) {
  const std::string named = label("table", table.name);
  for (const partition::Slowdown& slowdown : services.slowdowns(table.id)) {
    metrics.add(fmt::format(R"(millrace_feed_waiting_seconds{{{},{},cause="{}"}})", named,
                            label("feed", slowdown.feed), name_of(slowdown.cause)),
                seconds(slowdown.waited));
  }
  if (table.rollup) return;
  const partition::TableFigures figures = services.figures(table);
  for (size_t outcome = 0; counts_records && outcome < figures.records.size(); ++outcome) {
    metrics.add(fmt::format(R"(millrace_table_records_total{{{},outcome="{}"}})", named,
                            name_of(static_cast<partition::Outcome>(outcome))),
                figures.records[outcome]);
  }
  metrics.add_histogram("millrace_acknowledgement_seconds", named, figures.acknowledgements);
  metrics.add_histogram("millrace_final_delay_seconds", named, figures.final_delays);
  if (figures.watermark_lag)
    metrics.add("millrace_table_watermark_lag_seconds{" + named + "}", seconds(*figures.watermark_lag));
  if (figures.finals_behind)
    metrics.add("millrace_table_finals_behind_seconds{" + named + "}", seconds(*figures.finals_behind));
}

Task<bool> confirm_rights(const Services& services, std::span<const uint32_t> tables) {
  try {
    co_return (co_await query::within(services.runtime, services.runtime.now() + kRightsPatience,
                                      services.catalog.confirm_rights(tables)))
        .has_value();
  } catch (const Error&) {
    co_return false;
  }
}

// These name tables and feeds, so they are left out unless the user's right can be confirmed.
Task<> add_tables(const Call& call, Exposition& metrics) {
  std::shared_ptr<const catalog::State> state = call.services.catalog.state();
  const auto may_read = [&](uint32_t table) { return state->allows(call.login.user, Right::kRead, table); };
  std::vector<uint32_t> readable;
  for (const auto& [name, table] : state->tables) {
    if (may_read(table->id)) readable.push_back(table->id);
  }
  std::ranges::sort(readable);
  if (readable.empty() || !co_await confirm_rights(call.services, readable)) co_return;
  state = call.services.catalog.state();
  call.login.check(*state, call.services.runtime.wall_time());
  for (const auto& [name, table] : state->tables) {
    if (std::ranges::binary_search(readable, table->id) && may_read(table->id))
      add_table(call.services, *table, !catalog::is_restricted(*state, call.login.user, table->id), metrics);
  }
}

// That the node is in trouble, which /health or a try to log in tells anybody.
void add_trouble(Runtime& runtime, Exposition& metrics) {
  std::map<std::string, int64_t> values = runtime.metrics().read();
  for (const char* name : {"node_stopped", "replicas_recovering", "replicas_without_majority"})
    metrics.add(fmt::format("millrace_{}", name), values[name]);
}

bool is_restricted_anywhere(const catalog::State& state, const std::string& user) {
  return std::ranges::any_of(std::views::keys(state.row_security), [&](uint32_t relation) {
    return catalog::is_restricted(state, user, relation);
  });
}

// On a quiet node, such a counter would tell how many hidden rows there are, or how many the user's own query
// has read. Records that were refused are no rows, and alerts need their counts.
bool counts_rows(std::string_view name) {
  const auto is_in_name = [&](std::string_view word) { return name.contains(word); };
  constexpr std::array kOfRows{"rows_", "records_", "_scanned_", "_spared_"};
  constexpr std::array kRefusals{R"("late")", R"("future")", R"("expired")", R"("conflict")", R"("invalid")"};
  return is_in_name("_total") && std::ranges::any_of(kOfRows, is_in_name) &&
         std::ranges::none_of(kRefusals, is_in_name);
}

void add_node(Runtime& runtime, bool hides_rows, Exposition& metrics) {
  std::map<std::string, int64_t> values = runtime.metrics().read();
  if (hides_rows) std::erase_if(values, [](const auto& named) { return counts_rows(named.first); });
  for (const auto& [name, value] : values) metrics.add("millrace_" + name, value);
  metrics.add("millrace_memory_used_bytes", runtime.memory().used_bytes());
  metrics.add("millrace_memory_limit_bytes", runtime.memory().limit_bytes());
  // Under the names that Prometheus's own clients give them.
  metrics.add("process_cpu_seconds_total", static_cast<double>(values["process_cpu_micros_total"]) / 1e6);
  metrics.add("process_resident_memory_bytes", values["process_resident_bytes"]);
}

}  // namespace

Task<> get_metrics(const Call& call) {
  const Services& services = call.services;
  Exposition metrics;
  if (!services.catalog.state()->requires_login() ||
      co_await services.catalog.confirm_login(call.login.user)) {
    call.login.check(*services.catalog.state(), services.runtime.wall_time());
    co_await add_tables(call, metrics);
    add_node(services.runtime, is_restricted_anywhere(*services.catalog.state(), call.login.user), metrics);
  } else {
    add_trouble(services.runtime, metrics);
  }
  co_await call.connection.respond({.content_type = "text/plain; version=0.0.4; charset=utf-8"},
                                   metrics.text());
}

}  // namespace millrace::server::http
