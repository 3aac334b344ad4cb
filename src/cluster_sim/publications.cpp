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

bool passes(const Totals& totals) { return totals.total % 3 == 0; }

}  // namespace

Publications::Publications(Stage& stage)
    : stage_(stage),
      view_{.name = "published", .slide = 2s, .size = 4s, .by_meter = stage.random.chance(0.5)} {
  Destinations& destinations = stage.nodes.destinations;
  destinations.on_commit = [this](const publication::TopicMessage& message) {
    stage_.check([&] { take_message(message); });
  };
  destinations.on_request = [this](const HttpRequest& request) {
    stage_.check([&] { take_request(request); });
  };
}

std::vector<std::string> Publications::create_statements() const {
  return {view_.create_statement() + " HAVING sum(load) % 3 = 0",
          "CREATE PUBLICATION to_kafka FOR TABLE published "
          "WITH (connector = 'kafka', connection = 'broker', topic = 't', hold_retention = '1 hour')",
          "CREATE PUBLICATION to_webhook FOR TABLE published "
          "WITH (connector = 'webhook', url = 'http://receiver/', hold_retention = '1 hour')"};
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
    seen_.push_back({end, group, totals, stage_.world.elapsed()});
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
      seen_.push_back({end_of(message), group_of(row), totals_of(row), stage_.world.elapsed()});
    }
  }
}

std::string Publications::difference(const Model& model, Timestamp through) const {
  for (Timestamp end = floor_to(Scenario::kFirstEventTime - 1min, view_.slide); end <= through;
       end += view_.slide) {
    std::optional<WindowRows> expected = model.window(view_, end);
    // A record may have come after retention had cut into its window.
    if (!expected || (end - view_.size < model.kept_from() && model.may_have_changed(view_, end))) continue;
    std::erase_if(*expected, [](const auto& row) { return !passes(row.second); });
    const auto differs = [&](const Windows& windows) {
      return (windows.contains(end) ? windows.at(end) : WindowRows()) != *expected;
    };
    if (differs(in_topic_)) return fmt::format("the topic's window ending at {}", show(end));
    if (differs(at_webhook_)) return fmt::format("the webhook's window ending at {}", show(end));
  }
  return "";
}

void Publications::judge_all() const {
  for (const SeenRow& row : seen_) {
    auto groups = stage_.model.bounds(view_, row.end, true, std::nullopt, row.at);
    require(passes(row.totals) && (!groups || (*groups)[row.group].admits(row.totals)),
            "group {} of the window ending at {} was published wrong at {} ms", row.group, show(row.end),
            row.at / 1ms);
  }
}

}  // namespace millrace::simulation
