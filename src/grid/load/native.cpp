// What goes through the cluster's own protocol.
#include "catalog/replication/client.h"
#include "column/builder.h"
#include "feed/client.h"
#include "grid/load/senders.h"
#include "partition/clock/client.h"
#include "runtime/system_runtime.h"

namespace millrace::grid {
namespace {

// An event loop with a route to the table.
class NativeClient {
 public:
  explicit NativeClient(const Target& target)
      : runtime({.network = target.cluster.network}), target_(target) {}

  template <class MakeTask>
  void run(const std::stop_token& stop, MakeTask make_task) {
    const std::stop_callback interrupt(stop, [this] { runtime.stop(); });
    try {
      or_throw(runtime.run(fetch_table()));
      TaskScope background;
      background.spawn(follow_placement());
      runtime.run(make_task());
    } catch (const Error&) {
      if (!stop.stop_requested()) throw;
    }
  }

  SystemRuntime runtime;
  Rpc rpc{runtime};
  partition::TablePtr table;
  partition::Router router{rpc, [this](partition::TableId) { return table; }};

 private:
  Task<Result<>> fetch_table() {
    const Result<catalog::State> state = co_await catalog::fetch_state(rpc, target_.cluster.listen);
    if (!state) co_return std::unexpected(state.error());
    table = catalog::find(state->tables, target_.table);
    if (!table) co_return fail(sqlstate::kUndefinedTable, "there is no table {}", target_.table);
    co_return Result<>();
  }

  Task<> follow_placement() {
    while (true) {
      co_await sleep(runtime, 15s);
      std::ignore = co_await fetch_table();
    }
  }

  const Target& target_;
};

Strings dictionary_of(std::span<const std::string_view> words) {
  Buffer offsets;
  Buffer chars;
  offsets.put(uint32_t{0});
  for (const std::string_view word : words) {
    chars.append(word);
    offsets.put(static_cast<uint32_t>(chars.size()));
  }
  return {offsets.share(), chars.share()};
}

template <class Slot>
void append_column(std::span<const Record> records, int column, Buffer& values, Buffer& nulls) {
  Slot* slots = values.extend<Slot>(records.size());
  auto* flags = nulls.extend<uint8_t>(records.size());
  for (size_t i = 0; i < records.size(); ++i) {
    const int64_t value =
        column < kColumnCount ? records[i][column] : extra_value(records[i], column - kColumnCount + 1);
    flags[i] = value == kNull ? 1 : 0;
    slots[i] = static_cast<Slot>(value == kNull ? 0 : value);
    if constexpr (std::is_same_v<Slot, double>) slots[i] /= unit_of(kVoltage);
  }
}

Batch make_batch(const Workload& workload, const Schema& schema, std::span<const Delivery> deliveries) {
  constexpr size_t kRecordsInCache = 256;
  const bool text_key = workload.options().shape.text_key;
  ColumnBuilder text_ids({TypeId::kText});
  std::vector<Buffer> values(schema.size());
  std::vector<Buffer> nulls(schema.size());
  for (size_t i = 0; i < schema.size(); ++i) {
    values[i].reserve(deliveries.size() * schema[i].type.width());
    nulls[i].reserve(deliveries.size());
  }
  for (auto rest = deliveries; !rest.empty(); rest = rest.subspan(std::min(rest.size(), kRecordsInCache))) {
    const std::vector<Record> records = workload.records(rest.first(std::min(rest.size(), kRecordsInCache)));
    for (size_t i = 0; text_key && i < records.size(); ++i)
      text_ids.add_string(fmt::format("{}{}", kMeterPrefix, records[i][kMeter]));
    for (int i = text_key ? 1 : 0; i < std::ssize(schema); ++i) {
      with_slot_type(schema[i].type.layout(),
                     [&]<class Slot>(Slot) { append_column<Slot>(records, i, values[i], nulls[i]); });
    }
  }
  Batch batch{.rows = deliveries.size()};
  for (size_t i = 0; i < schema.size(); ++i)
    batch.columns.push_back(
        {schema[i].type, values[i].share(), nulls[i].view().contains('\1') ? nulls[i].share() : Bytes()});
  if (text_key) batch.columns[kMeter] = text_ids.view();
  batch.columns[kTariff].strings = dictionary_of(kTariffs);
  batch.columns[kStatus].strings = dictionary_of(kStatuses);
  return batch;
}

// One feed's requests, several at a time.
class NativeFeed {
 public:
  using OnOutcomes = std::move_only_function<void(std::span<const partition::Outcome>)>;

  NativeFeed(NativeClient& native, std::string name, feed::Purpose purpose)
      : native_(native), name_(std::move(name)), purpose_(purpose), answered_(native.runtime) {}

  Task<> start(Batch batch, OnOutcomes on_outcomes) {
    co_await wait_until_in_flight(kInFlightMax - 1);
    in_flight_.spawn(send(std::move(batch), std::move(on_outcomes)));
  }

  Task<> drain() { return wait_until_in_flight(0); }

 private:
  static constexpr size_t kInFlightMax = 16;

  Task<> wait_until_in_flight(size_t count) {
    while (!failure_ && in_flight_.size() > count) co_await answered_.wait();
    if (failure_) std::rethrow_exception(failure_);
  }

  Task<> send(Batch batch, OnOutcomes on_outcomes) {
    try {
      feed::Request request = client_.begin(native_.table, name_, {}, purpose_);
      on_outcomes(co_await request.write(std::move(batch), feed::Request::kForever));
      co_await request.finish();
    } catch (const Error& error) {
      // Progress that could not be recorded is overtaken by the next request's.
      if (!error.is(sqlstate::kUnavailable)) failure_ = std::current_exception();
    }
    answered_.notify();
  }

  NativeClient& native_;
  feed::Client client_{native_.router};
  std::string name_;
  feed::Purpose purpose_;
  Signal answered_;
  std::exception_ptr failure_;
  TaskScope in_flight_;
};

Task<std::optional<Timestamp>> read_watermark(NativeClient& native) {
  try {
    co_return (co_await partition::read_clock(native.router, native.table->id)).marks.watermark;
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
  }
  co_return std::nullopt;
}

}  // namespace

void send_native(const Target& target, int feed, const std::stop_token& stop) {
  NativeClient native(target);
  native.run(stop, [&]() -> Task<> {
    NativeFeed sender(native, feed_name(feed), feed::Purpose::kDeliver);
    RequestPlan plan(target.workload, target.pace, feed);
    while (std::optional<RequestPlan::Request> request = plan.next()) {
      Batch batch = make_batch(target.workload, native.table->schema, request->deliveries);
      co_await sleep(native.runtime, request->send_at - now());
      co_await sender.start(std::move(batch), [&target, request = std::move(*request)](auto outcomes) {
        target.acknowledged(request, outcomes);
      });
    }
    co_await sender.drain();
  });
}

void resend_native(const Target& target, int64_t event_time, Delays& acknowledgements,
                   const std::stop_token& stop) {
  constexpr int64_t kRequestRows = 100'000;
  const WorkloadOptions& workload = target.workload.options();
  const int64_t step = kReportPeriod * kRequestRows / workload.meters + 1;
  NativeClient native(target);
  native.run(stop, [&]() -> Task<> {
    NativeFeed sender(native, "archive", feed::Purpose::kResend);
    for (int64_t from = workload.begin; from < event_time; from += step) {
      std::vector<Delivery> deliveries;
      for (int feed = 0; feed < workload.feeds; ++feed) {
        for (const ReadingId id :
             target.workload.due_between(feed, from, std::min(from + step, event_time))) {
          // A late one may not have been sent yet.
          if (target.workload.sendings(id).first < id.due + workload.lateness)
            deliveries.push_back({id, true});
        }
      }
      Batch batch = make_batch(target.workload, native.table->schema, deliveries);
      co_await sender.start(std::move(batch),
                            [&, began = now(), deliveries = std::move(deliveries)](auto outcomes) {
                              acknowledgements.add(began, now(), std::ssize(outcomes));
                              target.ledger.report(deliveries, outcomes);
                            });
    }
    co_await sender.drain();
  });
}

std::map<int64_t, Instant> watch_watermark(const Target& target, const std::vector<int64_t>& times,
                                           const std::stop_token& stop) {
  std::map<int64_t, Instant> reached;
  NativeClient native(target);
  native.run(stop, [&]() -> Task<> {
    Instant last_look = Instant::min();
    for (auto time = times.begin(); time != times.end();) {
      // No feed can let the watermark get there sooner.
      const auto earliest = [&] { return target.pace.due(*time + target.workload.options().lateness); };
      co_await sleep(native.runtime, std::max<Duration>(earliest() - now(), 20ms));
      const Instant look = now();
      const std::optional<Timestamp> watermark = co_await read_watermark(native);
      if (!watermark) continue;
      for (; time != times.end() && *time <= micros(*watermark); ++time)
        reached[*time] = std::max(last_look, earliest());
      last_look = look;
    }
  });
  return reached;
}

}  // namespace millrace::grid
