#include "grid/run/run.h"

#include <csignal>
#include <ctime>

#include "base/error.h"

namespace millrace::grid {
namespace {

volatile std::sig_atomic_t interrupted = 0;

// The first signal ends the run in good order, and a second one the process.
void catch_interrupts() {
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted = 1; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
}

void stop_if_interrupted() {
  if (interrupted != 0) throw Error(sqlstate::kCancelled, "interrupted");
}

Consultation consult(HttpClient& http, Question question) {
  Answer answer;
  for (const simdjson::dom::array row : http.sql(question.sql))
    answer.add_row(question.query, std::vector(row.begin(), row.end()));
  return {std::move(question), std::move(answer)};
}

bool is_at_rest(const Sample& from, const Sample& to, size_t nodes) {
  constexpr double kIdleCoresPerNode = 0.05;
  const double cores = (to.usage.cpu_seconds - from.usage.cpu_seconds) / in_seconds(to.at - from.at);
  return to.storage.merge_backlog_bytes == 0 && cores < kIdleCoresPerNode * static_cast<double>(nodes);
}

}  // namespace

Run::Run(Site& site, const RunOptions& options, const Workload& workload, std::vector<View> views,
         Display display)
    : site_(site),
      options_(options),
      workload_(workload),
      views_(std::move(views)),
      display_(std::move(display)),
      pace_{options.pace, Instant::max(), workload.options().begin},
      timed_through_(workload.options().end - workload.options().lateness -
                     static_cast<int64_t>(options.pace.speed * 2 * kSecond)),
      listener_{.on_window = display_.on_window,
                .wrong = results_.wrong_windows,
                .restated = results_.restated,
                .restated_whole = results_.restated_whole,
                .revision_gaps = results_.revision_gaps,
                .keeps_finals = !options.endless} {
  listener_.on_final = [this](int64_t end) {
    if (end > timed_through_ || end <= workload_.options().begin) return;
    const std::scoped_lock lock(arrivals_mutex_);
    arrivals_.emplace_back(end, now());
    results_.finals_from_due.add(pace_.due(end + workload_.options().lateness), now());
  };
}

const Results& Run::perform() {
  catch_interrupts();
  leads() ? create_schema() : await_schema();
  subscribe();
  if (workload_.options().hub) await_rest();

  const MetricsReader::Values metrics_before = leads() ? site_.metrics() : MetricsReader::Values();
  const Sample first = monitor_.fresh();
  const Duration lead_time =
      options_.start_at ? std::chrono::floor<Duration>(*options_.start_at - std::chrono::system_clock::now())
                        : 200ms;
  results_.start = pace_.start = now() + lead_time;
  results_.samples = {first};
  results_.history_components = first.storage.components;
  results_.samples[0].at = results_.start;
  const std::clock_t own_cpu_before = std::clock();
  stage("Sending");
  start_observers();
  start_senders();
  wait_until([&] { return senders_.done(); });
  results_.load_ended = monitor_.recent();
  results_.load_cpu_seconds = static_cast<double>(std::clock() - own_cpu_before) / CLOCKS_PER_SEC;

  drain();
  if (leads()) {
    settle();
    results_.metrics = site_.metrics();
    for (const auto& [name, value] : metrics_before)
      results_.metrics[name] -= name.contains("_total") ? value : 0;
  }
  listeners_.stop();
  time_finals();
  std::vector<Consultation> consultations = sample_of_analysts();
  results_.table_records = ledger_.saved_count();
  if (leads() && !expires()) consultations.push_back(read_table());
  if (workload_.options().hub) read_rollups(consultations);
  site_.shut_down();
  check(consultations);
  return results_;
}

void Run::stage(std::string_view what) const {
  if (display_.on_stage) display_.on_stage(what);
}

std::vector<int> Run::own_share_of(int count) const {
  std::vector<int> numbers;
  for (int number = options_.share; number < count; number += options_.shares) numbers.push_back(number);
  return numbers;
}

void Run::create_schema() {
  stage(fmt::format("Creating the table {} and {} views", options_.table, views_.size()));
  const WorkloadOptions& workload = workload_.options();
  http_.sql(create_table_sql(options_.table, workload, options_.table_options));
  if (workload.hub) load_past();
  // So that readings from clocks that are days behind are late from the first moment, as on a running system.
  http_.sql(
      fmt::format("CALL seal('{}', timestamptz '{}')", options_.table, time_text(workload.begin - kMinute)));
  for (int feed = 0; feed < workload.feeds; ++feed) {
    http_.sql(fmt::format("CALL open_feed('{}', '{}')", options_.table, feed_name(feed)));
  }
  if (!options_.lake.empty()) {
    http_.sql(
        fmt::format("CREATE PUBLICATION {0} FOR TABLE {0} WITH (connector = 'parquet', location = '{1}', "
                    "period = '10 seconds', from = '-infinity')",
                    options_.table, options_.lake));
  }
  const Instant began = now();
  const auto create = [&](HttpClient& http, const View& view) {
    http.sql(fmt::format("CREATE MATERIALIZED VIEW IF NOT EXISTS {} AS {}", view.name,
                         select_sql(view.query, options_.table, workload.shape)));
  };
  // Each statement waits for every node, which takes a tenth of a second on 80. So a run that needs several
  // load machines sends several at a time. The last view comes last, since the other shares wait for it.
  Crew creators;
  for (int thread = 0; thread < options_.shares; ++thread) {
    creators.start([&, thread](const std::stop_token& stop) {
      HttpClient http(site_.cluster().http, thread, 60s);
      for (size_t i = thread; i + 1 < views_.size() && !stop.stop_requested(); i += options_.shares)
        create(http, views_[i]);
    });
  }
  wait_until([&] { return creators.done(); });
  creators.check();
  if (!views_.empty()) create(http_, views_.back());
  results_.create_views_seconds = in_seconds(now() - began);
  if (!workload.hub) return;
  for (const Rollup& rollup : stacked_rollups(options_.table, workload.shape)) http_.sql(rollup.create_sql);
}

void Run::load_past() {
  constexpr int kThreads = 16;
  const auto seconds_for = [&](int threads, const std::function<void(int, const std::stop_token&)>& work) {
    const Instant began = now();
    for (int thread = 0; thread < threads; ++thread) senders_.start(std::bind_front(work, thread));
    wait_until([&] {
      site_.require_disk_space();
      return senders_.done();
    });
    return in_seconds(now() - began);
  };
  stage("Loading the topology");
  for (const std::string& statement : create_dimensions_sql(options_.table)) http_.sql(statement);
  load_feeders(target_, {});
  results_.load_topology_seconds = seconds_for(kThreads, [this](int /*thread*/, const std::stop_token& stop) {
    load_topology(target_, backfill_, stop);
  });
  stage("Loading the history");
  results_.load_history_seconds = seconds_for(
      std::min(kThreads, workload_.options().feeds),
      [this](int feed, const std::stop_token& stop) { load_history(target_, feed, backfill_, stop); });
  results_.history_records = ledger_.saved_count();
  ledger_.reset_counts();
  if (options_.merges_history) await_merged_history();
}

// A partition merges its last buckets only once it has had no flush for two minutes.
void Run::await_merged_history() {
  constexpr Duration kIdle = 130s;
  constexpr Duration kLook = 3s;
  stage("Waiting over two minutes, until the nodes have merged all of the history");
  Storage last = monitor_.fresh().storage;
  for (Instant flushed_at = now(); now() < flushed_at + kIdle || last.merge_backlog_bytes > 0;) {
    wait_until([] { return false; }, kLook);
    const Storage before = std::exchange(last, monitor_.fresh().storage);
    if (last.components > before.components) flushed_at = now();
  }
}

void Run::await_rest() {
  constexpr Duration kLook = 3s;
  stage("Waiting until the history is in the views, and no merge is due");
  const Duration patience = 15s + Duration(static_cast<int64_t>(3 * results_.load_history_seconds * kSecond));
  for (const Instant deadline = now() + patience; now() < deadline;) {
    const Sample from = monitor_.fresh();
    wait_until([] { return false; }, kLook);
    if (is_at_rest(from, monitor_.fresh(), site_.cluster().listen.size())) return;
  }
  stage("*** the nodes are still busy, and the run will pay for that");
}

void Run::await_schema() {
  stage("Waiting for share 0 to create the table and its views");
  const std::string last_view =
      fmt::format("SELECT view_name FROM millrace.views WHERE view_name = '{}'", views_.back().name);
  // The question goes to every merger, and many shares asking it all along would hold up the creation.
  const auto is_early = [&] { return std::chrono::system_clock::now() + 30s < options_.start_at; };
  while (is_early() || http_.sql(last_view).size() == 0) {
    stop_if_interrupted();
    std::this_thread::sleep_for(1s);
  }
}

void Run::subscribe() {
  constexpr int kSubscribersPerFollowerOfChanges = 7;
  const auto views = static_cast<int>(views_.size());
  for (const int number : own_share_of(options_.subscribers)) {
    const bool follows_changes = workload_.options().hub && number % kSubscribersPerFollowerOfChanges == 0;
    Subscriber& subscriber = subscribers_.emplace_back(target_, listener_, number, follows_changes);
    for (int view = number % views; view < views; view += options_.subscribers) {
      // A share's views are `shares` apart, and each share should get its part of the checking.
      const bool is_checked = view / options_.shares % options_.check_views == 0;
      subscriber.add_view({views_[view].name, views_[view].query, options_.sample_every, is_checked});
    }
    listeners_.start([&subscriber](const std::stop_token& stop) { subscriber.run(stop); });
  }
  if (!wait_until([&] { return std::ranges::all_of(subscribers_, &Subscriber::connected); }, 60s)) {
    throw Error(sqlstate::kUnavailable, "some subscribers could not connect");
  }
}

void Run::start_senders() {
  for (const int feed : own_share_of(workload_.options().feeds)) {
    senders_.start([feed, this, owed = std::span(backfill_.owed[feed])](const std::stop_token& stop) {
      switch (options_.via) {
        case Via::kNative:
          return send_native(target_, feed, owed, stop);
        case Via::kHttp:
          return send_http(target_, feed, TextFormat::kNdjson, stop);
        case Via::kCsv:
          return send_http(target_, feed, TextFormat::kCsv, stop);
        case Via::kCopy:
          return send_copy(target_, feed, stop);
      }
    });
  }
  if (leads() && options_.hold_at)
    senders_.start([this](const std::stop_token& stop) { hold_watermark(stop); });
  if (leads() && options_.resend_at) senders_.start([this](const std::stop_token& stop) { resend(stop); });
  if (!workload_.options().hub) return;
  for (std::vector<Statement>& script : hub_scripts(options_.table, workload_))
    senders_.start([this, script = std::move(script)](const std::stop_token& stop) { play(script, stop); });
}

void Run::play(std::span<const Statement> script, const std::stop_token& stop) {
  HttpClient http(site_.cluster().http, options_.fault.node, 60s);
  for (const auto& [at, sql] : script) {
    if (!sleep_until(pace_.due(at), stop)) return;
    http.sql(sql, 120s);
    results_.statements.add(pace_.due(at), now());
  }
}

void Run::start_observers() {
  monitor_.start();
  if (options_.endless) return;
  std::set<int64_t> ends;
  for (const auto& [name, query] : views_) {
    const int64_t first_end =
        ((workload_.options().begin - query.size) / query.slide + 1) * query.slide + query.size;
    for (int64_t end = first_end; end <= timed_through_; end += query.slide) ends.insert(end);
  }
  observers_.start([ends, this](const std::stop_token& stop) {
    watermark_reached_ = watch_watermark(target_, {ends.begin(), ends.end()}, stop);
  });
  if (leads() && options_.pause_merges_at)
    observers_.start([this](const std::stop_token& stop) { pause_merges(stop); });
  for (int analyst = 0; leads() && analyst < options_.analysts; ++analyst) {
    observers_.start([analyst, this](const std::stop_token& stop) { ask_as_analyst(analyst, stop); });
  }
}

void Run::pause_merges(const std::stop_token& stop) {
  if (!sleep_until(pace_.after(*options_.pause_merges_at), stop)) return;
  HttpClient(site_.cluster().http, 0, 20s)
      .sql(fmt::format("CALL pause_merges('{} seconds')", options_.pause_merges_seconds));
  stage(fmt::format("*** merges are paused for {} s", options_.pause_merges_seconds));
}

void Run::hold_watermark(const std::stop_token& stop) {
  const auto call_at = [&](double seconds, std::string_view procedure, std::string_view news) {
    if (!sleep_until(pace_.after(seconds), stop)) return;
    HttpClient(site_.cluster().http, options_.fault.node, 20s)
        .sql(fmt::format("CALL {}('{}', 'stalled')", procedure, options_.table));
    stage(news);
  };
  call_at(*options_.hold_at, "open_feed", "*** a feed holds the watermark");
  call_at(*options_.hold_at + options_.hold_seconds, "close_feed", "*** it has let go");
}

void Run::resend(const std::stop_token& stop) {
  if (!sleep_until(pace_.after(*options_.resend_at), stop)) return;
  stage("*** the resend begins");
  resend_native(target_, workload_.options().begin + options_.resend_event_seconds * kSecond,
                results_.resend_acknowledgements, stop);
  stage("*** the resend has ended");
}

void Run::ask_as_analyst(int analyst, const std::stop_token& stop) {
  HttpClient http(site_.cluster().http, analyst + 1, 20s);
  const Instant end = pace_.due(workload_.options().end);
  int64_t number = analyst * int64_t{1'000'001};
  for (Instant due = pace_.start + 5s; due < end && sleep_until(due, stop); due += 5s) {
    try {
      const Instant asked = now();
      Consultation consultation =
          consult(http, analyst_question(number++, options_.table, workload_, pace_.event_time(due)));
      results_.analysts.add(due, now());
      consultation.possibly_before = pace_.event_time(now()) + kMillisecond;
      const std::scoped_lock lock(arrivals_mutex_);
      analysts_told_.emplace_back(asked, std::move(consultation));
    } catch (const Error& error) {
      results_.failed_queries.add(error.message());
    }
  }
}

void Run::drain() {
  stage("Waiting for the last finals");
  // In one step, the slices still in memory would be flushed together, and so be spared their merge.
  constexpr int64_t kStep = 10 * kSecond;
  constexpr Duration kFlushTakes = 2s;
  const WorkloadOptions& workload = workload_.options();
  for (int64_t left = (std::min(workload.lateness, workload.end - workload.begin) - 1) / kStep; left >= 0;
       --left) {
    for (const int feed : own_share_of(workload.feeds))
      state_progress(target_, http_, feed, workload.end - left * kStep);
    if (left > 0) wait_until([] { return false; }, kFlushTakes);
  }
  // Whatever has not come by then is reported as missing.
  wait_until([&] { return std::ranges::all_of(subscribers_, &Subscriber::complete); }, 120s);
  observers_.stop();
  if (workload.changes_past()) {
    // A changed window is sent whole at most every 30 s, and nothing says which was the last.
    constexpr Duration kQuiet = 40s;
    stage("Waiting for the last restatements");
    const Instant began = now();
    wait_until([&] { return now() > std::max(began, listener_.last_restated_at.load()) + kQuiet; }, 5min);
  }
  results_.settled = monitor_.recent();
}

void Run::await_lake() {
  stage("Waiting for the lake");
  const std::string question = fmt::format(
      "SELECT 1 FROM millrace.publications WHERE publication = '{}' AND lag = interval '0'", options_.table);
  const auto is_written = [&] { return http_.sql(question).size() > 0; };
  wait_until(is_written, 60s);
  if (!is_written()) throw Error(sqlstate::kUnavailable, "the lake is over a minute behind");
}

void Run::settle() {
  constexpr Duration kFlushesStartWithin = 5s;
  if (!options_.lake.empty()) await_lake();
  stage("Waiting for flushes and merges, whose CPU counts too");
  wait_until([] { return false; }, kFlushesStartWithin);
  const auto quiet = [&] {
    return is_at_rest(results_.samples.end()[-2], results_.samples.back(), site_.cluster().listen.size());
  };
  wait_until(quiet, 30s);
  monitor_.stop();
  results_.settled = monitor_.fresh();
  results_.disk_bytes = site_.disk_bytes();
}

Consultation Run::read_table() {
  const Query query = table_digest_query();
  HttpClient http = http_.patient(10min);
  Consultation table = consult(http, {select_sql(query, options_.table, workload_.options().shape), query});
  results_.table_records = -results_.history_records;
  for (size_t count = 0; count < table.answer.values.size(); count += query.aggregates.size())
    results_.table_records += static_cast<int64_t>(table.answer.values[count]);
  return table;
}

void Run::read_rollups(std::vector<Consultation>& out) {
  HttpClient http = http_.patient(10min);
  for (const Rollup& rollup : stacked_rollups(options_.table, workload_.options().shape))
    out.push_back(consult(http, rollup.totals));
}

// Each takes the checker two more passes over the records. An odd stride gets every kind of question.
std::vector<Consultation> Run::sample_of_analysts() {
  constexpr size_t kCheckedMax = 12;
  const Duration tick(options_.pace.tick_ms * kMillisecond);
  // The bounds of an answer hold only while records are added and none changes.
  if (expires() || workload_.options().hub) return {};
  std::vector<Consultation> sample;
  for (size_t i = 0; i < analysts_told_.size(); i += analysts_told_.size() / kCheckedMax | 1) {
    auto& [asked, consultation] = analysts_told_[i];
    // A request is due up to two ticks after its first record. Other shares' acknowledgements are unknown.
    const Instant answered_through = results_.acknowledgements.oldest_pending_at(asked) - 2 * tick;
    consultation.surely_before = options_.shares > 1 ? 0 : pace_.event_time(answered_through);
    sample.push_back(std::move(consultation));
  }
  return sample;
}

void Run::time_finals() {
  for (const auto& [end, arrived] : arrivals_) {
    const auto reached = watermark_reached_.find(end);
    if (reached != watermark_reached_.end())
      results_.finals_from_watermark.add(std::min(reached->second, arrived), arrived);
  }
  const double periods =
      static_cast<double>(workload_.options().end - workload_.options().begin) / kReportPeriod;
  for (const int feed : own_share_of(workload_.options().feeds))
    results_.feed_shares.push_back(rows_in_time_[feed] / (periods * workload_.meters_of(feed)));
  results_.sent = ledger_.sent_count();
  results_.final_rows = listener_.final_rows;
  results_.provisional_rows = listener_.provisional_rows;
  results_.revisions = listener_.revisions;
  results_.provisional_rows_checked = listener_.provisional_rows_checked;
  results_.resumptions = listener_.resumptions;
}

void Run::check(std::span<const Consultation> consultations) {
  stage("Recomputing the answers");
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
  const Instant began = now();
  std::vector<const Finals*> finals;
  for (const Subscriber& subscriber : subscribers_) subscriber.collect(finals);
  results_.verdict = check_answers(workload_, ledger_, finals, consultations, results_.wrong_windows,
                                   results_.wrong_answers);
  results_.answers_checked = std::ssize(consultations);
  results_.check_seconds = in_seconds(now() - began);
}

bool Run::wait_until(const std::function<bool()>& done, Duration patience) {
  for (const Instant deadline = now() + patience; now() < deadline; std::this_thread::sleep_for(10ms)) {
    stop_if_interrupted();
    const bool started = !results_.samples.empty();
    saboteur_.act(started ? in_seconds(now() - pace_.start) : -1);
    const bool finished = done();
    for (const Crew* crew : {&senders_, &listeners_, &observers_}) crew->check();
    if (finished) return true;
    if (started && now() >= results_.start + ((results_.samples.back().at - results_.start) / 1s + 1) * 1s) {
      site_.require_disk_space();
      results_.samples.push_back(monitor_.recent());
      if (display_.on_sample) display_.on_sample(results_);
    }
  }
  return false;
}

}  // namespace millrace::grid
