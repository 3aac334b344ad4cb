#include "cluster_sim/publications.h"

#include <simdjson.h>

#include "format/parse.h"

namespace millrace::simulation {
namespace {

using Json = simdjson::dom::element;

Timestamp time_of(Json text) { return timestamp(format::parse_timestamp(text.get_string().value())); }
Timestamp end_of(Json object) { return time_of(object["window_end"]); }

// Of a row, or of a message's key.
int32_t group_of(Json row) {
  if (!row["ts"].is_string()) return static_cast<int32_t>(row["g"].get_int64());
  return ViewSpec::record_number(time_of(row["ts"]), static_cast<int32_t>(row["meter"].get_int64()));
}

// Whether a clear, as either destination gets it, is for the window with this end.
bool clears(Json message, Timestamp end) {
  return (message["after"].is_null() || end > time_of(message["after"])) &&
         (message["before"].is_null() || end < time_of(message["before"]));
}

Totals totals_of(Json row) {
  return {row["n"].get_int64(), row["total"].get_int64(), static_cast<int32_t>(row["top"].get_int64())};
}

}  // namespace

Publications::Publications(Stage& stage)
    : stage_(stage),
      view_(stage.scenario.views[*stage.scenario.published]),
      has_faults_(!stage.scenario.mild || stage.random.chance(0.5)),
      is_log_(stage.random.chance(0.6)),
      is_cut_(is_log_ && stage.random.chance(0.5)) {
  Destinations& destinations = stage.nodes.destinations;
  destinations.is_compacted = !is_log_ || (!is_cut_ && stage.random.chance(0.5));
  destinations.on_cut = [this](const publication::TopicMessage& message) {
    simdjson::dom::parser parser;
    if (const Json key = parser.parse(message.key); key["window_end"].is_string())
      cut_through_ = std::max(cut_through_, end_of(key));
  };
  destinations.on_commit = [this](const publication::TopicMessage& message) {
    stage_.check([&] { take_message(message); });
  };
  destinations.on_request = [this](const HttpRequest& request) {
    stage_.check([&] { take_request(request); });
  };
}

std::vector<std::string> Publications::create_statements() const {
  // A destination that is well needs no hold, however many changes reach the oldest records.
  const std::string_view hold = has_faults_ ? "1 hour" : "0";
  const auto create = [&](std::string_view connector, std::string_view options) {
    return fmt::format(
        "CREATE PUBLICATION to_{0} FOR TABLE {1} WITH (connector = '{0}', {2}, hold_retention = '{3}')",
        connector, view_.name, options, hold);
  };
  // Otherwise the mode follows the topic.
  const bool states_mode = is_log_ && stage_.nodes.destinations.is_compacted;
  return {create("kafka",
                 fmt::format("connection = 'broker', topic = 't'{}", states_mode ? ", mode = 'append'" : "")),
          create("webhook", "url = 'http://receiver/'")};
}

void Publications::tick() {
  Destinations& destinations = stage_.nodes.destinations;
  destinations.is_faulty = has_faults_ && !stage_.healed;
  if (!stage_.healed && stage_.random.chance(0.02)) {
    if (destinations.is_compacted) destinations.compact();
    if (is_cut_) destinations.cut();
    if (is_log_ && stage_.random.chance(0.1)) destinations.widen();
  }
  const Moment due{stage_.world.elapsed() - kChangeDelayMax};
  if (due.elapsed < (has_faults_ ? stage_.healed_at : 0s) || !stage_.random.chance(0.05)) return;
  Timestamp through = kBeginningOfTime;
  for (const auto& [watermark, passed_at] : stage_.watermarks) {
    if (passed_at <= due.elapsed) through = watermark;
  }
  if (const std::string fault = outdated(due, through); !fault.empty())
    stage_.fail("a change is overdue " + fault);
}

void Publications::note_row(Timestamp end, int32_t group, Totals totals) {
  seen_.push_back({.view = &view_,
                   .end = end,
                   .rows = {{group, totals}},
                   .seen_at = stage_.model.now(),
                   .is_whole = false});
}

void Publications::take_message(const publication::TopicMessage& message) {
  spdlog::debug("the topic gets {} {}", message.key, message.value);
  if (message.value.starts_with(R"({"op":"clear")")) return take_clear(message);
  simdjson::dom::parser parser;
  const Json key = parser.parse(message.key);
  const Timestamp end = end_of(key);
  const int32_t group = group_of(key);
  std::string& last = last_rows_[{end, group}];
  // Nobody can tell what a window has had once Kafka has deleted its messages.
  const bool may_repeat = end <= cut_through_;
  std::string row = message.value;
  if (is_log_) {
    const Json change = parser.parse(message.value);
    const std::string_view op = change["op"].get_string().value();
    row = op == "remove" ? "" : simdjson::minify(change["row"].value());
    require(op == "add" ? last.empty() : !last.empty() || is_cut_, "the topic got {} after {}", message.value,
            last);
  }
  require(row != last || may_repeat, "the topic got {} {} for no change", message.key, message.value);
  last = row;
  ++stage_.counters[!row.empty() ? "rows_published" : is_log_ ? "removals_logged" : "tombstones_published"];
  if (row.empty()) {
    in_topic_[end].erase(group);
  } else {
    const Totals totals = in_topic_[end][group] = totals_of(parser.parse(row));
    note_row(end, group, totals);
  }
}

void Publications::take_clear(const publication::TopicMessage& message) {
  const std::optional<Timestamp> in_doubt_through = stage_.nodes.destinations.in_doubt_through();
  require(in_doubt_through.has_value(), "the topic got {}, though it has lost no message", message.value);
  ++stage_.counters["clears_logged"];
  simdjson::dom::parser parser;
  const Json clear = parser.parse(message.value);
  for (auto window = in_topic_.upper_bound(*in_doubt_through); window != in_topic_.end(); ++window) {
    require(!clears(clear, window->first), "the topic got {}, though it has all messages of the window to {}",
            message.value, show(window->first));
  }
  std::erase_if(in_topic_, [&](const auto& window) { return clears(clear, window.first); });
  std::erase_if(last_rows_, [&](const auto& row) { return clears(clear, row.first.first); });
}

// It does just what the manual asks of a receiver.
void Publications::take_request(const HttpRequest& request) {
  simdjson::dom::parser parser;
  const Json batch = parser.parse(request.body.value().data(), request.body.value().size());
  const uint64_t sequence = batch["sequence"].get_uint64();
  const auto is_key = [](const std::string& header) { return header.starts_with("Idempotency-Key: "); };
  const bool is_new = idempotency_keys_.insert(*std::ranges::find_if(request.headers, is_key)).second;
  spdlog::debug("the webhook gets {}", request.body.value().view());
  require(is_new ? sequence != sequence_ : sequence <= sequence_, "batch {} has a wrong idempotency key",
          sequence);
  if (sequence <= sequence_) {
    ++stage_.counters["batches_repeated"];
    return;
  }
  sequence_ = sequence;
  for (const Json message : batch["messages"].get_array()) {
    if (message["type"].get_string().value() == "clear") {
      std::erase_if(at_webhook_, [&](const auto& window) { return clears(message, window.first); });
      continue;
    }
    WindowRows& rows = at_webhook_[end_of(message)];
    if (message["whole"].get_bool()) rows.clear();
    for (const Json row : message["removed"].get_array()) rows.erase(group_of(row));
    for (const Json row : message["rows"].get_array()) {
      rows[group_of(row)] = totals_of(row);
      note_row(end_of(message), group_of(row), totals_of(row));
    }
  }
}

std::string Publications::outdated(Moment due, Timestamp through) const {
  const Model& model = stage_.model;
  for (const Timestamp end : view_.ends_in({Scenario::kBeforeAllWindows, through + 1us})) {
    for (const auto& [where, copy] :
         {std::pair("in the topic", &in_topic_), {"at the webhook", &at_webhook_}}) {
      if (const std::string fault = fault_of(model, view_, *copy, end, due); !fault.empty())
        return fmt::format("{}: {}", where, fault);
    }
  }
  return "";
}

void Publications::judge_all() const {
  for (const Sighting& row : seen_) judge(stage_.model, row);
}

}  // namespace millrace::simulation
