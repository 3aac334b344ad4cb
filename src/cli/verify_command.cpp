// millrace verify

#include "cli/command.h"
#include "cli/view_client.h"
#include "window/definition/plan.h"

namespace millrace::cli {
namespace {

struct Options {
  std::string view;
  std::string from;
  std::string to;
  int64_t windows = INT64_MAX;
  ClientOptions client;
};

int report(const std::string& view, const window::WindowSpec& spec, const window::Verification& result) {
  for (const TimeRange& window : result.wrong) fmt::print("WRONG  {}\n", describe_window(spec.shown(window)));
  if (result.changing > 0)
    fmt::print("{}: {} windows were not checked, since late records kept changing them\n", view,
               result.changing);
  if (result.windows + result.changing == 0) {
    fmt::print("{}: there is no final window to check\n", view);
  } else {
    fmt::print("{}: {} of {} final windows ({} rows) match a recomputation from stored records\n", view,
               result.windows - std::ssize(result.wrong), result.windows, result.rows);
  }
  return result.wrong.empty() ? 0 : 1;
}

int verify(const Options& options) {
  const auto from = parse_time_option(options.from);
  const auto to = parse_time_option(options.to);
  ViewClient client(options.client, options.view);
  // The user was not shown the plan. A node is asked all the same, so that its audit log has the refusal.
  if (client.view().plan.empty()) {
    client.call(server::VerifyRequest{client.view().id, {}, 1}, 1min);
    throw Error(sqlstate::kNotAllowed, "permission denied for view \"{}\"", options.view);
  }
  const window::WindowSpec spec = window::window_of(client.view().plan);
  TimeRange ends;
  if (from) ends.begin = *from + spec.lag() + 1us;
  if (to) ends.end = *to + spec.lag() + 1us;
  for (size_t attempt = 0; attempt < client.node_count(); ++attempt) {
    const auto result = client.call(server::VerifyRequest{client.view().id, ends, options.windows}, 24h);
    if (result) return report(options.view, spec, *result);
  }
  throw Error(sqlstate::kUnavailable, "{}", client.last_failure());
}

const Command kCommand(
    "verify", "Recompute a view's finals from stored records, and compare",
    [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      app.add_option("view", options->view, "The view to check")->required();
      app.add_option("--from", options->from, "Only windows that end after this time");
      app.add_option("--to", options->to, "Only windows that end at or before this time");
      app.add_option("--windows", options->windows, "Only the newest N windows")->check(CLI::PositiveNumber);
      app.footer(
          "Exits with 1 if any window differs.\n\nExample:\n  millrace verify feeder_load --windows 100");
      options->client.add_to(app);
      return [options] { return verify(*options); };
    });

}  // namespace
}  // namespace millrace::cli
