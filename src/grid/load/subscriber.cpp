#include "grid/load/subscriber.h"

#include "grid/workload/row_queries.h"

namespace millrace::grid {
namespace {

// A node sends progress at least every 2 s.
constexpr Duration kSilenceMax = 2500ms;
// A revision of a view has a message for each of its open windows.
constexpr Duration kOneRevisionWithin = 500ms;

// The place of the aggregate in which a view shows how many probes it has counted, if any does.
std::optional<size_t> probe_counter(const Query& query) {
  const auto count = std::ranges::find(query.aggregates, Aggregate{Aggregate::kRows});
  if (query.keys != std::vector<Term>{{kFeeder}} || count == query.aggregates.end()) return std::nullopt;
  return count - query.aggregates.begin();
}

}  // namespace

void Subscriber::add_view(Finals finals) {
  Stream& stream = streams_[finals.view];
  stream.finals = std::move(finals);
  ++incomplete_views_;
  advance(stream, target_.workload.options().begin - kJitterMax);
}

void Subscriber::collect(std::vector<const Finals*>& out) const {
  for (const auto& [view, stream] : streams_) out.push_back(&stream.finals);
}

std::string Subscriber::url() const {
  std::string url = fmt::format("/v1/subscribe?emit={}&from={}", follows_changes_ ? "changes" : "all",
                                time_text(target_.workload.options().begin - kSecond));
  for (const auto& [view, stream] : streams_) {
    url += "&view=" + view;
    if (!stream.cursor.empty()) url += "&after=" + url_encode(stream.cursor);
  }
  return url;
}

void Subscriber::run(const std::stop_token& stop) {
  HttpClient http(target_.cluster.http, number_, kSilenceMax);
  simdjson::dom::parser json;
  const auto on_line = [&](std::string_view line) {
    connected_ = true;
    try {
      on_message(json.parse(line.data(), line.size()));
    } catch (const simdjson::simdjson_error& error) {
      throw Error(sqlstate::kInternal, "a subscriber cannot read this message ({}): {}", error.what(),
                  line.substr(0, 400));
    }
    return !stop.stop_requested();
  };
  retry([&] { http.follow(url(), on_line); },
        [&] {
          ++listener_.resumptions;
          for (auto& [view, stream] : streams_) {
            stream.partial = {};
            stream.removed.clear();
          }
          return !stop.stop_requested();
        });
}

void Subscriber::on_message(simdjson::dom::element message) {
  if (message["type"].get_string().value() == "error")
    throw Error(sqlstate::kUnavailable, "{}", simdjson::minify(message));
  Stream& stream = streams_.at(std::string(message["view"].get_string().value()));
  if (message["type"].get_string().value() == "progress") {
    if (!message["final_through"].is_null()) advance(stream, time_of(message["final_through"]));
    return;
  }
  const WorkloadOptions& workload = target_.workload.options();
  // Clocks that are days behind change windows from before the run. The checker does not follow those.
  if (workload.takes_stale && time_of(message["window_end"]) < workload.begin - kJitterMax) return;
  const bool has_late = workload.changes_past();
  if (message["type"].get_string().value() == "changed") {
    if (!has_late) listener_.wrong.add(simdjson::minify(message));
    return on_changed(stream, message);
  }
  if (listener_.on_window) listener_.on_window(message);
  const std::string_view status = message["status"];
  const auto rows = static_cast<int64_t>(message["rows"].get_array().size());
  if (status == "provisional" || status == "incomplete") {
    listener_.provisional_rows += rows;
    on_revision(stream, message);
  } else {
    listener_.final_rows += rows;
    if (status != "final" && !(has_late && status == "restated"))
      listener_.wrong.add(simdjson::minify(message).substr(0, 400));
    on_final(stream, message);
  }
  if (std::string_view cursor; message["cursor"].get(cursor) == simdjson::SUCCESS && !cursor.empty())
    stream.cursor = cursor;
}

void Subscriber::on_revision(Stream& stream, simdjson::dom::element message) {
  const WorkloadOptions& workload = target_.workload.options();
  if (!message["more"].get_bool().value()) ++listener_.revisions;
  if (!stream.revised_at || now() - *stream.revised_at > kOneRevisionWithin) {
    if (stream.revised_at && now() < target_.pace.due(workload.end))
      listener_.revision_gaps.add(*stream.revised_at, now());
    stream.revised_at = now();
  }
  // The final bounds them only while records are added and none changes, and if HAVING hides none of its
  // rows. Changes of load may be negative.
  const int64_t end = time_of(message["window_end"]);
  const Query& query = stream.finals.query;
  if (!listener_.keeps_finals || workload.hub || query.having || query.reach != 0 ||
      !stream.finals.sampled(end))
    return;
  Answer rows;
  std::vector<GroupKey> removed;
  read_rows(stream, message, rows, removed);
  stream.provisional[end].patch(rows, removed, query.aggregates.size());
}

void Subscriber::check_provisional(Stream& stream, int64_t end, const Answer& final_rows) {
  const auto last = stream.provisional.extract(end);
  if (!last) return;
  listener_.provisional_rows_checked += std::ssize(last.mapped().keys);
  const std::string fault = excess(last.mapped(), {.query = stream.finals.query}, {}, final_rows);
  if (!fault.empty()) {
    listener_.wrong.add(fmt::format("{}, window ending {}: in its last revision, {}", stream.finals.view,
                                    time_text(end), fault));
  }
}

void Subscriber::on_final(Stream& stream, simdjson::dom::element message) {
  const int64_t end = time_of(message["window_end"]);
  const auto complain = [&](std::string_view what) {
    listener_.wrong.add(fmt::format("{}, window ending {}: {}", stream.finals.view, time_text(end), what));
  };
  const bool is_probed = target_.workload.probe_rounds() > 0 && end == target_.workload.options().begin &&
                         probe_counter(stream.finals.query);
  if (listener_.keeps_finals && (stream.finals.sampled(end) || is_probed))
    read_rows(stream, message, stream.partial, stream.removed);
  if (message["more"].get_bool().value()) return;

  if (end - time_of(message["window_start"]) != stream.finals.query.size) complain("it has the wrong start");
  if (message["status"].get_string().value() == "restated" && end <= stream.final_through) {
    listener_.last_restated_at = now();
  } else {
    listener_.on_final(end);
    if (end <= stream.final_through)
      complain("its final came after all through " + time_text(stream.final_through));
  }
  Answer rows = std::exchange(stream.partial, {});
  const std::vector<GroupKey> removed = std::exchange(stream.removed, {});
  if (is_probed) time_probes(stream, rows);
  check_provisional(stream, end, rows);
  if (follows_changes_ && !message["whole"].get_bool().value()) {
    stream.finals.by_end[end].patch(rows, removed, stream.finals.query.aggregates.size());
  } else if (listener_.keeps_finals) {
    stream.finals.by_end[end] = std::move(rows);
  }
  stream.finals.changed.erase(end);
  stream.finals.missing_feeds.erase(end);
  if (const simdjson::dom::array feeds = message["missing_feeds"]; listener_.keeps_finals && feeds.size() > 0)
    stream.finals.missing_feeds[end] = simdjson::minify(feeds);
  advance(stream, end);
}

void Subscriber::on_changed(Stream& stream, simdjson::dom::element message) {
  listener_.last_restated_at = now();
  if (!listener_.keeps_finals) return;
  const Query& query = stream.finals.query;
  const int64_t first =
      std::max(time_of(message["window_start"]) + query.size, target_.workload.options().begin - kJitterMax);
  const int64_t last = std::min(time_of(message["window_end"]), stream.final_through);
  for (int64_t end = (first + query.slide - 1) / query.slide * query.slide; end <= last; end += query.slide)
    stream.finals.changed.insert(end);
}

void Subscriber::read_rows(const Stream& stream, simdjson::dom::element message, Answer& rows,
                           std::vector<GroupKey>& removed) {
  const std::string_view start = message["window_start"];
  const std::string_view end = message["window_end"];
  std::vector<simdjson::dom::element> cells;
  const auto cells_of = [&](simdjson::dom::element row) {
    cells.clear();
    for (const auto [name, cell] : row.get_object()) {
      if (stream.finals.query.is_of_rows && !is_checked_in_rows(name)) continue;
      if (!name.starts_with("window_")) {
        cells.push_back(cell);
      } else if (name != "window_status" &&
                 cell.get_string().value() != (name == "window_end" ? end : start)) {
        listener_.wrong.add(
            fmt::format("{}, window ending {}: a row has another {}", stream.finals.view, end, name));
      }
    }
    return std::span(cells);
  };
  const Query& query = stream.finals.query;
  for (const simdjson::dom::element row : message["rows"].get_array()) rows.add_row(query, cells_of(row));
  for (const simdjson::dom::element row : message["removed"].get_array())
    removed.push_back(key_of(query, cells_of(row)));
}

void Subscriber::time_probes(Stream& stream, const Answer& rows) {
  const Query& query = stream.finals.query;
  const auto probe = std::ranges::max_element(rows.keys);
  if (probe == rows.keys.end() || *probe < extend_key(0, target_.workload.fleet().feeders())) return;
  const auto counted = static_cast<int64_t>(
      rows.values[(probe - rows.keys.begin()) * query.aggregates.size() + *probe_counter(query)]);
  Delays& delays = follows_changes_ ? listener_.restated : listener_.restated_whole;
  for (; stream.probes_counted < counted; ++stream.probes_counted)
    delays.add(target_.pace.due(target_.workload.probed_at(stream.probes_counted)), now());
}

void Subscriber::advance(Stream& stream, int64_t final_through) {
  const Query& query = stream.finals.query;
  const int64_t last_end =
      (target_.workload.options().end - query.size) / query.slide * query.slide + query.size;
  if (stream.final_through < last_end && final_through >= last_end) --incomplete_views_;
  stream.final_through = std::max(stream.final_through, final_through);
}

}  // namespace millrace::grid
