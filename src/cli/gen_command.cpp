// `millrace gen`: meter readings on standard output.
#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "cli/workload_options.h"
#include "format/parse.h"
#include "grid/workload/query.h"
#include "runtime/descriptor.h"

namespace millrace::cli {
namespace {

using namespace grid;

struct Options {
  WorkloadOptions workload{.meters = 100'000};
  int64_t seconds = 60;
  std::string from;
  std::string format = "csv";
  bool live = false;
  bool clean = false;
  bool by_meter = false;
  int64_t one_in = 0;
  int queries = 600;
};

class Output {
 public:
  Output(const Workload& workload, const Options& options)
      : workload_(workload),
        clean_(options.clean),
        binary_(options.format == "binary"),
        format_(options.format == "csv" ? TextFormat::kCsv : TextFormat::kNdjson),
        text_(header_line(format_, workload.options().shape)) {}

  void add(ReadingId id) {
    constexpr size_t kBufferBytes = 1 << 20;
    if (clean_ && workload_.fleet().clock(id.meter) != Fleet::Clock::kRight) return;
    const Record record = workload_.record(id);
    binary_ ? append_binary(record) : append_line(text_, record, format_, workload_.options().shape);
    if (text_.size() >= kBufferBytes) flush();
  }

  void flush() {
    if (std::fwrite(text_.data(), 1, text_.size(), stdout) != text_.size() || std::fflush(stdout) != 0) {
      throw_io_error("write to", "standard output");
    }
    text_.clear();
  }

 private:
  // meter_id and ts in 8 bytes, then the rest in 4, with -1 for NULL.
  void append_binary(const Record& record) {
    std::array<int32_t, kColumnCount - 2> rest{};
    for (size_t i = 0; i < rest.size(); ++i)
      rest[i] = static_cast<int32_t>(std::max<int64_t>(record[i + 2], -1));
    text_.append(reinterpret_cast<const char*>(record.data()), 2 * sizeof(int64_t));
    text_.append(reinterpret_cast<const char*>(rest.data()), sizeof(rest));
  }

  const Workload& workload_;
  bool clean_;
  bool binary_;
  TextFormat format_;
  std::string text_;
};

void write_as_delivered(const Workload& workload, bool live, Output& output) {
  std::vector<FeedQueue> queues;
  queues.reserve(workload.options().feeds);
  for (int feed = 0; feed < workload.options().feeds; ++feed)
    queues.emplace_back(workload, feed, 100 * kMillisecond);
  const auto start = std::chrono::steady_clock::now();
  for (std::vector<Delivery> deliveries; !queues.front().done(); deliveries.clear()) {
    for (FeedQueue& queue : queues) queue.take_tick(deliveries);
    if (live)
      std::this_thread::sleep_until(
          start + std::chrono::microseconds(queues.front().position() - workload.options().begin));
    for (const Delivery& delivery : deliveries) output.add(delivery.id);
    if (live) output.flush();
  }
}

void write_by_meter(const Workload& workload, Output& output) {
  const WorkloadOptions& options = workload.options();
  for (int feed = 0; feed < options.feeds; ++feed) {
    for (ReadingId id : workload.due_between(feed, options.begin, options.begin + kReportPeriod)) {
      for (; id.due < options.end; id.due += kReportPeriod) output.add(id);
    }
  }
}

void write_sample(const Workload& workload, int64_t one_in, Output& output) {
  const WorkloadOptions& options = workload.options();
  for (int64_t round = options.begin - options.begin % kReportPeriod; round < options.end;
       round += kReportPeriod) {
    for (int64_t meter = 0; meter < options.meters; meter += one_in) {
      const int64_t due = round + meter * kReportPeriod / options.meters;
      if (due >= options.begin && due < options.end) output.add({meter, due});
    }
  }
}

void write_sql(const Options& options) {
  fmt::print("{};\n", create_table_sql("readings", options.workload, ""));
  for (int number = 0; const Query& query : grid_queries(options.queries)) {
    fmt::print("CREATE MATERIALIZED VIEW readings_{} AS {};\n", ++number,
               select_sql(query, "readings", options.workload.shape));
  }
}

int generate(Options options) {
  if (options.format == "sql") {
    write_sql(options);
    return 0;
  }
  WorkloadOptions& span = options.workload;
  span.begin = !options.from.empty()
                   ? format::parse_timestamp(options.from)
                   : (wall_micros() / kSecond - (options.live ? 0 : options.seconds)) * kSecond;
  if (span.begin < 365 * 24 * kHour) throw Error(sqlstate::kInvalidParameter, "--from must be after 1970");
  span.end = span.begin + options.seconds * kSecond;
  if (options.clean) span.resent_percent = 0;
  fmt::print(stderr, "Readings of {} meters from {}, with --seed {}\n", span.meters, time_text(span.begin),
             span.seed);

  const Workload workload(span);
  Output output(workload, options);
  if (options.one_in > 0) {
    write_sample(workload, options.one_in, output);
  } else {
    options.by_meter ? write_by_meter(workload, output) : write_as_delivered(workload, options.live, output);
  }
  output.flush();
  return 0;
}

const Command kCommand(
    "gen", "Write meter readings, or their table and views", [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      app.footer(
          "Example: millrace gen --format sql --queries 5 | psql -h 127.0.0.1 -p 7432 millrace\n"
          "         millrace gen --clean --live --seconds 600 | millrace feed readings");
      app.add_option("--seconds", options->seconds, "How much event time to cover")
          ->check(CLI::Range(1, 100'000'000))
          ->capture_default_str();
      app.add_option("--from", options->from, "Where it begins; by default it ends now");
      app.add_option("--format", options->format, "With sql: the table and the standing queries")
          ->check(CLI::IsMember({"csv", "ndjson", "binary", "sql"}))
          ->capture_default_str();
      app.add_option("--queries", options->queries, "How many, with --format sql")
          ->check(CLI::Range(0, 100'000))
          ->capture_default_str();
      CLI::Option* live = app.add_flag("--live", options->live, "Write them as time passes, from now on");
      app.add_flag("--clean", options->clean, "Leave out resends, and meters with wrong clocks");
      app.add_flag("--by-meter", options->by_meter,
                   "Write each meter's readings together, as a history export would")
          ->excludes(live);
      app.add_option("--one-in", options->one_in, "Write only one meter in so many, all on time")
          ->check(CLI::Range(1, 1'000'000))
          ->excludes(live)
          ->excludes("--by-meter");
      add_workload_options(app, options->workload);
      return [options] { return generate(*options); };
    });

}  // namespace
}  // namespace millrace::cli
