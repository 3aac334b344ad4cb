// millrace watch

#include <fmt/format.h>
#include <re2/re2.h>

#include "cli/command.h"
#include "cli/view_client.h"
#include "window/definition/cursor.h"

namespace millrace::cli {
namespace {

struct Options {
  std::string view;
  std::string emit = "all";
  std::string from;
  std::vector<std::string> after;
  std::optional<std::string> where;
  bool json = false;
  uint64_t finals = UINT64_MAX;
  ClientOptions client;
};

// On one line, and with nothing in it that a terminal would obey.
std::string harmless(std::string text) {
  static const RE2 kControl(R"([\x00-\x1f\x7f]|\xc2[\x80-\x9f])", RE2::Latin1);
  RE2::GlobalReplace(&text, kControl, " ");
  return text;
}

std::string cell_text(const Column& column, size_t row) {
  return column.is_null(row) ? "NULL" : harmless(format::to_text(column, row));
}

// The window's bounds are left out, since its heading has them.
void print_rows(const Schema& columns, const Batch& rows) {
  if (rows.rows == 0) return;
  std::vector<std::string> lines(rows.rows + 1);
  for (size_t column = 0; column < rows.columns.size(); ++column) {
    std::vector<std::string> cells = {harmless(columns[column].name)};
    if (cells[0] == "window_start" || cells[0] == "window_end") continue;
    for (size_t row = 0; row < rows.rows; ++row) cells.push_back(cell_text(rows.columns[column], row));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t line = 0; line < lines.size(); ++line)
      lines[line] += fmt::format("  {:>{}}", cells[line], width);
  }
  fmt::print("{}\n", fmt::join(lines, "\n"));
}

class Printer {
 public:
  void print(const window::Event& event) {
    if (event.type == window::Event::Type::kProgress) return print_progress(event);
    const bool is_window = event.type == window::Event::Type::kWindow;
    fmt::print("{}  {}", describe_window(event.window), is_window ? name_of(event.status) : "changed");
    if (event.restatement) fmt::print(", restatement {}{}", *event.restatement, event.whole ? ", whole" : "");
    if (!event.missing_feeds.empty())
      fmt::print(", without feed {}", harmless(fmt::to_string(fmt::join(event.missing_feeds, ", "))));
    if (event.error) fmt::print(": {}", harmless(event.error->message()));
    fmt::print("\n");
    print_rows(event.view->columns, event.rows);
    if (event.removed.rows > 0) fmt::print("removed:\n");
    print_rows(event.view->columns, event.removed);
  }

 private:
  // Speaks only when the watermark stands still, and once for each reason.
  void print_progress(const window::Event& event) {
    const bool stalled = std::exchange(watermark_, event.watermark) == event.watermark;
    if (!stalled || event.waiting_for.empty() || std::exchange(told_, event.waiting_for) == event.waiting_for)
      return;
    fmt::print(stderr, "waiting for {}\n", harmless(fmt::to_string(fmt::join(event.waiting_for, ", "))));
  }

  std::optional<Timestamp> watermark_;
  std::vector<std::string> told_;
};

// A new subscription cannot take back the provisional rows of the last.
void print_resumed(const Options& options) {
  if (!options.json)
    return fmt::print("resumed: provisional rows above no longer hold, unless they come again\n");
  fmt::print("{{\"type\":\"resumed\",\"view\":{}}}\n", format::to_json_string(options.view));
}

// A window that changed before it was sent comes as restated, and then moves the cursor on as a final does.
bool is_first_final(const window::Event& event, std::span<const std::string> after) {
  if (event.type != window::Event::Type::kWindow || !is_closed(event.status)) return false;
  return event.status != window::Status::kRestated || after.empty() ||
         window::Cursor::parse(event.cursor).through > window::Cursor::parse(after.front()).through;
}

int watch(const Options& options) {
  const std::optional<Timestamp> from = parse_time_option(options.from);
  ViewClient client(options.client, options.view);
  server::WatchRequest request{
      0, false, client.view().id, window::parse_emit(options.emit), options.after, from, options.where};
  Printer printer;
  std::vector<window::EventPtr>
      parts;  // A window is printed once it is whole, so a failover repeats nothing.
  bool connected = true;
  bool has_revised = false;  // In this subscription.
  for (uint64_t finals = 0; finals < options.finals;) {
    const auto events = client.call(request, 10s);
    if (std::exchange(connected, events.has_value()) && !connected) {
      fmt::print(stderr, "{}; trying another node\n", client.last_failure());
    }
    request.continues = connected;
    if (!events) {
      ++request.id;
      parts.clear();
      if (std::exchange(has_revised, false)) print_resumed(options);
      continue;
    }
    for (const window::EventPtr& event : *events) {
      parts.push_back(event);
      if (parts.front()->more && event->cursor.empty()) continue;
      for (const window::EventPtr& part : std::exchange(parts, {})) {
        options.json ? fmt::print("{}", part->json.view()) : printer.print(*part);
      }
      has_revised |= event->type == window::Event::Type::kWindow && !is_closed(event->status);
      const bool is_final = is_first_final(*event, request.after);
      if (!event->cursor.empty()) request.after = {event->cursor};
      if (is_final && ++finals == options.finals) break;
    }
    std::ignore = std::fflush(stdout);
    if (std::ferror(stdout) != 0) return 1;
  }
  return 0;
}

const Command kCommand("watch", "Follow a view's results", [](CLI::App& app) -> Command::Action {
  const auto options = std::make_shared<Options>();
  app.add_option("view", options->view, "The view to follow")->required();
  app.add_option("--emit", options->emit,
                 "all: provisional results too; final: whole closed windows; changes: finals, then their "
                 "changed rows")
      ->check(CLI::IsMember({"all", "final", "changes"}))
      ->capture_default_str();
  app.add_option("--from", options->from, "Start with the first window that ends after this time");
  app.add_option("--after", options->after, "Start just after this cursor")->expected(1);
  app.add_option("--where", options->where, "Only the rows that meet this SQL condition");
  app.add_flag("--json", options->json, "Print the messages of /v1/subscribe, one a line");
  app.add_option("--finals", options->finals, "Stop after this many final windows");
  app.footer(
      "Starts with the newest final. If its node fails, it goes on at another.\n\nExample:\n"
      "  millrace watch feeder_load --where 'feeder_id = 7' --emit final --from 2027-01-05T09:00Z");
  options->client.add_to(app);
  return [options] { return watch(*options); };
});

}  // namespace
}  // namespace millrace::cli
