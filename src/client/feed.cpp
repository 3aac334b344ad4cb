#include "client/feed.h"

#include <deque>
#include <future>
#include <thread>

#include "base/log.h"
#include "base/own_layout.h"
#include "catalog/replication/remote_table.h"
#include "client/rows.h"
#include "feed/client.h"
#include "feed/key_order.h"
#include "partition/clock/client.h"
#include "runtime/system_runtime.h"

namespace millrace::client {
namespace {

using feed::Outcome;
using feed::Progress;

constexpr size_t kInFlightMax = 8;

RuntimeOptions runtime_options(const Options& options) {
  return {.network = {.tls = options.ca_file.empty() ? nullptr : client_context(options.ca_file),
                      .credentials = {.user = options.user, .password = options.password}},
          .threads = 1};
}

template <class Call>
auto with_public_errors(Call call) {
  try {
    return call();
  } catch (const Error& error) {
    throw Failure(error.code(), error.message());
  }
}

}  // namespace

// The caller's thread fills batches. An event loop on a thread of its own sends them, each as one request.
class Feed::Impl {
 public:
  Impl(Options options, const std::string& table, std::string name)
      : options_(std::move(options)),
        name_(std::move(name)),
        runtime_(runtime_options(options_)),
        table_(rpc_, options_.cluster),
        definition_(run_to_open(table)),
        rows_(*definition_, options_.zone, options_.repeated_hour),
        loop_([this] { run_loop(); }) {}

  ~Impl() { runtime_.stop(); }

  void add(std::span<const Value> record) {
    await_down_to(kInFlightMax);
    rows_.add(record);
    if (rows_.full()) start(send(rows_.take()));
  }

  Counts flush() {
    if (!rows_.empty()) start(send(rows_.take()));
    await_down_to(0);
    const feed::Tally tally = std::exchange(tally_, {});
    if (tally.set_aside() > 0 && !options_.expect_aside)
      throw Error("22000", "{}; see {}_aside{}", tally.describe_aside(), definition_->name,
                  tally.advice_on_late());
    return {tally[Outcome::kSaved],     tally[Outcome::kDuplicate],  tally.set_aside(),
            tally[Outcome::kCorrected], tally[Outcome::kSuperseded], tally[Outcome::kErased]};
  }

  Counts advance(Time progress) {
    if (options_.resend) feed::check_resend({Progress::Kind::kStated, progress});
    return flush_and(state(progress));
  }
  Counts close() {
    return options_.resend ? flush()
                           : flush_and(partition::close_feed(table_.router(), definition_->id, name_));
  }

 private:
  partition::TablePtr run_to_open(std::string table) {
    const OwnLayout::Scope scope(layout_);
    return runtime_.run(open(std::move(table)));
  }

  void run_loop() {
    const OwnLayout::Scope scope(layout_);
    runtime_.run();
  }

  Task<partition::TablePtr> open(std::string table) {
    partition::check_feed_name(name_);
    if (!options_.zone.empty()) format::parse_load_zone(options_.zone);  // Before the feed holds anything.
    if (!options_.repeated_hour.empty()) format::parse_hour_pass_of_stream(options_.repeated_hour);
    co_await table_.open(std::move(table));
    if (!options_.resend) co_await partition::open_feed(table_.router(), table_.definition()->id, name_);
    co_return table_.definition();
  }

  Task<> send(Batch records) {
    if (broken_) throw Error(sqlstate::kUnavailable, "earlier records are unacknowledged");
    feed::Request request = feeds_.begin(
        definition_, name_,
        {.is_of_client = true, .takes_table_zone = options_.zone.empty(), .doubts_positions = !has_written_},
        options_.resend ? feed::Purpose::kResend : feed::Purpose::kDeliver);
    const std::vector<Outcome> outcomes = co_await order_.write(
        records, [&](Duration /*waited*/) { return request.write(std::move(records), options_.patience); });
    tally_.add(outcomes);
    if (const auto rows = std::ranges::count(outcomes, Outcome::kUnacknowledged); rows > 0)
      throw Error(sqlstate::kUnavailable, "{} records are unacknowledged: send them again", rows);
    has_written_ = true;
    co_await request.finish(
        {options_.progress_from_records ? Progress::Kind::kFromRecords : Progress::Kind::kUnchanged});
  }

  Task<> state(Time progress) {
    feed::Request request = feeds_.begin(definition_, name_);
    co_await request.finish({Progress::Kind::kStated, progress});
  }

  Counts flush_and(Task<> task) {
    const Counts counts = flush();
    start(std::move(task));
    await_down_to(0);
    return counts;
  }

  void start(Task<> task) {
    std::promise<void> ended;
    in_flight_.push_back(ended.get_future().share());
    runtime_.post([this, task = std::move(task), ended = std::move(ended)]() mutable {
      tasks_.spawn(run(std::move(task), std::move(ended)));
    });
  }

  Task<> run(Task<> task, std::promise<void> ended) {
    try {
      co_await task;
      ended.set_value();
    } catch (...) {
      broken_ = true;
      ended.set_exception(std::current_exception());
    }
  }

  // A task that has failed stays at the front, so that no later call can succeed past it.
  void await_down_to(size_t in_flight) {
    for (; in_flight_.size() > in_flight; in_flight_.pop_front()) in_flight_.front().get();
  }

  Options options_;
  std::string name_;
  OwnLayout layout_;
  SystemRuntime runtime_;
  Rpc rpc_{runtime_};
  catalog::RemoteTable table_;
  feed::Client feeds_{table_.router()};
  partition::TablePtr definition_;  // As when the feed was opened.

  Rows rows_;
  std::deque<std::shared_future<void>> in_flight_;

  // These belong to the loop, except while nothing is in flight.
  feed::KeyOrder order_{runtime_, *definition_};
  feed::Tally tally_;
  bool has_written_ = false;  // So a partition has vouched for the columns of `definition_`.
  bool broken_ = false;       // Later batches must not move progress past the one that failed.
  TaskScope tasks_;
  std::jthread loop_;
};

Feed::Feed(const Options& options, const std::string& table, const std::string& name) {
  leave_default_logger();
  impl_ = with_public_errors([&] { return std::make_unique<Impl>(options, table, name); });
}

Feed::~Feed() = default;

void Feed::add(const std::vector<Value>& record) {
  with_public_errors([&] { impl_->add(record); });
}

Counts Feed::flush() {
  return with_public_errors([&] { return impl_->flush(); });
}

Counts Feed::advance(Time progress) {
  return with_public_errors([&] { return impl_->advance(progress); });
}

Counts Feed::close() {
  return with_public_errors([&] { return impl_->close(); });
}

}  // namespace millrace::client
