#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "cli/client.h"
#include "cli/command.h"
#include "kafka/protocol.h"
#include "node/survey.h"
#include "partition/clock/client.h"
#include "publication/protocol.h"
#include "window/definition/marks.h"
#include "window/definition/plan.h"
#include "window/service.h"

namespace millrace::cli {
namespace {

struct Options {
  ClientOptions client;
  int wait_seconds = 0;
};

void print_nodes(const node::Survey& survey) {
  std::map<Address, size_t> leads;
  for (const node::GroupHealth& group : survey.groups) ++leads[group.leader.value_or("")];
  size_t width = 0;
  for (const catalog::NodeDef& node : survey.state.nodes) width = std::max(width, node.address.size());

  constexpr std::string_view kRow = "{:{}}  {:10}  {:14}  {:>8}  {:>7}  {:>10}  {:>10}\n";
  fmt::print(kRow, "NODE", width, "ZONE", "STATE", "REPLICAS", "LEADERS", "MEMORY", "FREE DISK");
  for (const catalog::NodeDef& node : survey.state.nodes) {
    const auto report = survey.nodes.find(node.address);
    const bool is_up = report != survey.nodes.end();
    std::string state = is_up ? "up" : "down";
    if (is_up && report->second.stopped) state = "stopped";
    if (node.state != catalog::NodeState::kActive)
      state += fmt::format(", {}", node.is_given_up ? "given up" : name_of(node.state));
    fmt::print(kRow, node.address, width, node.zone.empty() ? "-" : node.zone, state,
               is_up ? std::to_string(report->second.replicas.size()) : "-", leads[node.address],
               is_up ? fmt::format("{} MiB", report->second.memory_bytes >> 20) : "-",
               is_up ? fmt::format("{} GiB", report->second.free_disk_bytes >> 30) : "-");
  }
}

std::string list_briefly(const std::vector<std::string>& names) {
  const size_t shown = std::min<size_t>(names.size(), 3);
  const std::string text = fmt::format("{}", fmt::join(names.begin(), names.begin() + shown, ", "));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

// Groups with the same trouble share a line.
void print_health(const node::Survey& survey) {
  if (survey.is_settled())
    return fmt::print("Healthy: every partition has a leader and all of its replicas.\n");

  std::map<std::string, std::vector<std::string>> troubles;
  for (const node::GroupHealth& group : survey.groups) {
    if (!group.leader) troubles["No leader, so no writes and no finals"].push_back(group.name);
    if (group.moving) troubles["Moving to other nodes"].push_back(group.name);
    for (const auto& [node, why] : group.absent) {
      troubles[fmt::format("Replica on {} ({})", node, why)].push_back(group.name);
    }
  }
  for (const auto& [trouble, groups] : troubles) fmt::print("{}: {}\n", trouble, list_briefly(groups));
  for (const auto& [node, report] : survey.nodes) {
    if (report.stopped) fmt::print("Node {} has stopped, and keeps its data: {}.\n", node, *report.stopped);
  }
  if (const std::vector<Address> nodes = survey.rejoining_nodes(); !nodes.empty())
    fmt::print("Catching up with the catalog: {}\n", list_briefly(nodes));
  if (std::ranges::count(survey.state.nodes, false, &catalog::NodeDef::is_given_up) == 1)
    fmt::print("One node is left, and saves nothing until a second has joined it.\n");
  if (survey.has_moves_ahead()) fmt::print("Replicas are still being spread over the nodes.\n");
}

std::string describe(const partition::ClockReading& reading, bool is_dimension) {
  std::string text = "no watermark yet";
  if (const std::optional<Timestamp> watermark = reading.marks.watermark) {
    text = fmt::format(
        "watermark {:%F %T} UTC",
        fmt::gmtime(std::chrono::floor<std::chrono::seconds>(*watermark).time_since_epoch().count()));
    if (reading.time.is_known())
      text += fmt::format(", {} s behind the clock", (reading.time.earliest - *watermark) / 1s);
  }
  if (!reading.holding_feeds.empty())
    text += fmt::format(", held by feed {}", fmt::join(reading.holding_feeds, ", "));
  if (!reading.unavailable.empty())
    text += fmt::format(", waiting for {} partitions", reading.unavailable.size());
  if (!is_dimension && !reading.is_time_confirmed())
    text += ", waiting for records or CALL confirm_time to confirm the time";
  if (!reading.retention_held_by.empty()) text += "; retention is held back by " + reading.retention_held_by;
  return text;
}

// A line for each cause.
std::string describe(std::span<const partition::Slowdown> longest_first) {
  std::map<partition::Slowdown::Cause, std::vector<partition::Slowdown>> by_cause;
  for (const partition::Slowdown& slowdown : longest_first) by_cause[slowdown.cause].push_back(slowdown);
  std::string text;
  for (const auto& [cause, slowdowns] : by_cause) {
    std::vector<std::string> feeds;
    for (const partition::Slowdown& slowdown : slowdowns)
      feeds.push_back(slowdown.feed.empty() ? "unnamed writes" : slowdown.feed);
    text += fmt::format("\n  Slowed by {}, for up to {:.1f} s at {}: {}", name_of(cause),
                        std::chrono::duration<double>(slowdowns.front().waited).count(),
                        slowdowns.front().node, list_briefly(feeds));
  }
  return text;
}

std::string describe(const window::ViewsHealth& health, const catalog::State& state) {
  std::string text;
  if (health.finals_behind >= 1s)
    text += fmt::format("\n  Finals are {} s of event time behind the watermark", health.finals_behind / 1s);
  if (health.drops_revisions) text += "\n  Revisions are dropped for lack of processors";
  std::map<std::string, std::vector<std::string>> by_cause;
  for (const auto& [name, view] : state.views) {
    if (const auto cause = health.suspended_for.find(view->plan_id()); cause != health.suspended_for.end())
      by_cause[cause->second].push_back(name);
  }
  for (const auto& [cause, views] : by_cause)
    text += fmt::format("\n  Suspended for lack of {}: {}", cause, list_briefly(views));
  return text;
}

// A line for each roll-up that has a window to save which did not close just now.
std::string describe_rollups(const catalog::State& state, const partition::ClockState& marks) {
  std::string text;
  for (const auto& [name, view] : state.views) {
    const partition::RollupMark* rollup = marks.rollups.of_view(view->plan_id());
    const std::optional<window::ViewPlan> plan =
        rollup != nullptr ? window::try_parse_plan(view->plan) : std::nullopt;
    if (!plan || marks.seal() == kBeginningOfTime) continue;
    const Timestamp saved = rollup->saved.through;
    if (saved == kBeginningOfTime) {
      text += fmt::format("\n  Roll-up {} is behind: it has saved no window yet", name);
    } else if (saved + 15s < window::closed_through(window::Windows(plan->window), marks.seal())) {
      text += fmt::format("\n  Roll-up {} is behind: it has {} s of event time to save", name,
                          (marks.seal() - saved) / 1s);
    }
  }
  return text;
}

Task<std::string> describe_clock(partition::Router& router, const node::Survey& survey,
                                 partition::TableId table) {
  const consensus::GroupId clock{table, partition::kClock};
  if (!std::ranges::find(survey.groups, clock, &node::GroupHealth::id)->leader)
    co_return "its clock has no leader";
  try {
    const partition::ClockReading reading = co_await partition::read_clock(router, table);
    const window::ViewsHealth health = co_await window::health_of_views(router, router.table(table));
    co_return describe(reading, router.table(table)->valid_from.has_value()) + describe(reading.slowdowns) +
        describe(health, survey.state) + describe_rollups(survey.state, reading.marks);
  } catch (const Error& error) {
    co_return error.message();
  }
}

Task<> print_subscriptions(Rpc& rpc, const node::Survey& survey) {
  std::set<std::string> names;
  co_await for_each_index(rpc.runtime(), survey.nodes.size(), survey.nodes.size(), [&](size_t i) -> Task<> {
    if (auto some =
            co_await rpc.call(std::next(survey.nodes.begin(), i)->first, kafka::ListSettingAside{}, 1s))
      names.merge(*some);
  });
  for (const std::string& name : names)
    fmt::print("Subscription {} is setting most of its messages aside; see millrace.subscriptions.\n", name);
}

Task<> print_publications(Rpc& rpc, const catalog::State& state) {
  const publication::ListSenders::Reply senders = co_await publication::list_senders(rpc, state);
  for (const auto& [name, def] : state.publications) {
    const publication::SenderStatus& sender = senders.at(def->id);
    fmt::print("Publication {} is {}{}{}\n", name, sender.state,
               sender.lag >= 1s ? fmt::format(", {} s behind", *sender.lag / 1s) : "",
               sender.is_troubled() ? ": " + sender.error : "");
  }
}

Task<int> status(Client& client, Duration wait) {
  const node::Survey survey = co_await (wait > 0s ? node::await_health(client.rpc, client.seeds, wait)
                                                  : node::survey(client.rpc, client.seeds, 2s));

  print_nodes(survey);
  partition::Router router(client.rpc,
                           [&](partition::TableId id) { return catalog::find(survey.state.tables, id); });
  if (!survey.state.tables.empty()) fmt::print("\n");
  for (const auto& [name, table] : survey.state.tables) {
    if (table->colocate_with != 0) {
      fmt::print("Table {}: a dimension in the partitions of {}\n", name,
                 *survey.state.name_of(table->colocate_with));
      continue;
    }
    const auto views = std::ranges::count(survey.state.views, table->id,
                                          [](const auto& view) { return view.second->table; });
    fmt::print("Table {}: {} partitions, {} views; {}\n", name, table->partitions.size(), views,
               co_await describe_clock(router, survey, table->id));
  }
  co_await print_subscriptions(client.rpc, survey);
  co_await print_publications(client.rpc, survey.state);
  fmt::print("\n");
  print_health(survey);
  co_return wait == 0s || survey.is_settled() ? EXIT_SUCCESS : EXIT_FAILURE;
}

Command::Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--wait", options->wait_seconds,
                 "Wait up to this many seconds for full health, and fail without it");
  options->client.add_to(app);
  return [options] {
    Client client(options->client);
    return client.runtime.run(status(client, std::chrono::seconds(options->wait_seconds)));
  };
}

const Command kCommand("status", "Show the cluster's health, and what holds each watermark", define);

}  // namespace
}  // namespace millrace::cli
