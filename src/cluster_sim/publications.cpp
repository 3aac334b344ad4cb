#include "cluster_sim/publications.h"

#include <simdjson.h>

#include "format/parse.h"

namespace millrace::simulation {
namespace {

using Json = simdjson::dom::element;

Timestamp time_of(Json text) { return timestamp(format::parse_timestamp(text.get_string().value())); }
Timestamp end_of(Json object) { return time_of(object["window_end"]); }
int32_t group_of(Json row) { return static_cast<int32_t>(row["g"].get_int64()); }

Totals totals_of(Json row) {
  return {row["n"].get_int64(), row["total"].get_int64(), static_cast<int32_t>(row["top"].get_int64())};
}

}  // namespace

Publications::Publications(Stage& stage)
    : stage_(stage),
      view_(stage.scenario.views[*stage.scenario.published]),
      has_faults_(!stage.scenario.mild || stage.random.chance(0.5)) {
  Destinations& destinations = stage.nodes.destinations;
  destinations.on_commit = [this](const publication::TopicMessage& message) {
    stage_.check([&] { take_message(message); });
  };
  destinations.on_request = [this](const HttpRequest& request) {
    stage_.check([&] { take_request(request); });
  };
}

std::vector<std::string> Publications::create_statements() const {
  const auto create = [&](std::string_view connector, std::string_view options) {
    return fmt::format(
        "CREATE PUBLICATION to_{0} FOR TABLE {1} WITH (connector = '{0}', {2}, hold_retention = '1 hour')",
        connector, view_.name, options);
  };
  return {create("kafka", "connection = 'broker', topic = 't'"),
          create("webhook", "url = 'http://receiver/'")};
}

void Publications::tick() {
  stage_.nodes.destinations.is_faulty = has_faults_ && !stage_.healed;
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
  simdjson::dom::parser parser;
  const Json key = parser.parse(message.key);
  const Timestamp end = end_of(key);
  const int32_t group = group_of(key);
  spdlog::debug("the topic gets {} {}", message.key, message.value);
  const auto [last, is_first] = last_messages_.try_emplace(message.key);
  require(is_first ? !message.value.empty() : last->second != message.value,
          "the topic got {} {} for no change", message.key, message.value);
  last->second = message.value;
  ++stage_.counters[message.value.empty() ? "tombstones_published" : "rows_published"];
  if (message.value.empty()) {
    in_topic_[end].erase(group);
  } else {
    const Totals totals = in_topic_[end][group] = totals_of(parser.parse(message.value));
    note_row(end, group, totals);
  }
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
      std::erase_if(at_webhook_, [&](const auto& window) {
        return (message["after"].is_null() || window.first > time_of(message["after"])) &&
               (message["before"].is_null() || window.first < time_of(message["before"]));
      });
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
