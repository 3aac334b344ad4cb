// What goes through the cluster's own protocol.
#include "catalog/replication/client.h"
#include "column/builder.h"
#include "feed/client.h"
#include "grid/load/senders.h"
#include "grid/workload/hub.h"
#include "partition/clock/client.h"
#include "runtime/system_runtime.h"

namespace millrace::grid {
namespace {

constexpr int64_t kBulkRequestRows = 100'000;

// An event loop with a route to the table.
class NativeClient {
 public:
  explicit NativeClient(const Target& target) : NativeClient(target, target.table) {}
  NativeClient(const Target& target, std::string table_name)
      : runtime({.network = target.cluster.network}), target_(target), table_name_(std::move(table_name)) {}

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
    table = catalog::find(state->tables, table_name_);
    if (!table) co_return fail(sqlstate::kUndefinedTable, "there is no table {}", table_name_);
    co_return Result<>();
  }

  Task<> follow_placement() {
    while (true) {
      co_await sleep(runtime, 15s);
      std::ignore = co_await fetch_table();
    }
  }

  const Target& target_;
  std::string table_name_;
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

// Turns records into a table's first columns.
class BatchMaker {
 public:
  // `sources` has the record's column for each of those, or the number of an extra one after them.
  BatchMaker(const Schema& schema, const auto& sources, size_t rows)
      : schema_(schema),
        sources_(sources.begin(), sources.end()),
        values_(sources_.size()),
        nulls_(sources_.size()) {
    for (size_t i = 0; i < sources_.size(); ++i) {
      values_[i].reserve(rows * schema[i].type.width());
      nulls_[i].reserve(rows);
    }
  }

  void add(std::span<const Record> records) {
    rows_ += records.size();
    for (size_t i = 0; i < sources_.size(); ++i) {
      if (is_text_id(i)) {
        for (const Record& record : records)
          text_ids_.add_string(fmt::format("{}{}", kMeterPrefix, record[kMeter]));
        continue;
      }
      with_slot_type(schema_[i].type.layout(), [&]<class Slot>(Slot) {
        append_column<Slot>(records, sources_[i], values_[i], nulls_[i]);
      });
    }
  }

  Batch finish() {
    Batch batch{.rows = rows_};
    for (size_t i = 0; i < sources_.size(); ++i) {
      Column column{schema_[i].type, values_[i].share(),
                    nulls_[i].view().contains('\1') ? nulls_[i].share() : Bytes()};
      if (sources_[i] == kTariff) column.strings = dictionary_of(kTariffs);
      if (sources_[i] == kStatus) column.strings = dictionary_of(kStatuses);
      batch.columns.push_back(is_text_id(i) ? text_ids_.view() : std::move(column));
    }
    return batch;
  }

 private:
  bool is_text_id(size_t i) const { return sources_[i] == kMeter && schema_[i].type.id == TypeId::kText; }

  const Schema& schema_;
  std::vector<int> sources_;
  std::vector<Buffer> values_;
  std::vector<Buffer> nulls_;
  ColumnBuilder text_ids_{{TypeId::kText}};
  size_t rows_ = 0;
};

Batch make_batch(const Workload& workload, const Schema& schema, std::span<const Delivery> deliveries) {
  constexpr size_t kRecordsInCache = 256;
  const bool joined = workload.options().shape.joined;
  BatchMaker maker =
      joined ? BatchMaker(schema, kHubColumns, deliveries.size())
             : BatchMaker(schema, std::views::iota(0, static_cast<int>(schema.size())), deliveries.size());
  for (auto rest = deliveries; !rest.empty(); rest = rest.subspan(std::min(rest.size(), kRecordsInCache)))
    maker.add(workload.records(rest.first(std::min(rest.size(), kRecordsInCache))));
  Batch batch = maker.finish();
  if (!joined) return batch;
  Buffer versions;
  for (const Delivery& delivery : deliveries) versions.put(int32_t{delivery.corrects ? 2 : 1});
  batch.columns.push_back({schema.back().type, versions.share()});
  return batch;
}

// The first rows of a dimension.
Batch installed(const Schema& schema, std::span<const Col> columns, std::vector<Record> rows) {
  for (Record& row : rows) row[kTs] = kInstalledAt;
  BatchMaker maker(schema, columns, rows.size());
  maker.add(rows);
  return maker.finish();
}

void require_accepted(std::span<const partition::Outcome> outcomes) {
  if (const auto refused = std::ranges::find_if_not(outcomes, partition::is_accepted);
      refused != outcomes.end())
    throw Error(sqlstate::kInternal, "a dimension's row is {}", name_of(*refused));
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

void send_native(const Target& target, int feed, std::span<const Scheduled> owed,
                 const std::stop_token& stop) {
  NativeClient native(target);
  native.run(stop, [&]() -> Task<> {
    NativeFeed sender(native, feed_name(feed), feed::Purpose::kDeliver);
    RequestPlan plan(target.workload, target.pace, feed, owed);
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

void load_feeders(const Target& target, const std::stop_token& stop) {
  const Fleet& fleet = target.workload.fleet();
  std::vector<Record> rows = target.workload.probes(0);
  for (int32_t feeder = 0; feeder < fleet.feeders(); ++feeder)
    Fleet::place(rows.emplace_back(),
                 {.feeder = feeder, .district = static_cast<int32_t>(fleet.district_of(feeder))});
  NativeClient native(target, feeders_of(target.table));
  native.run(stop, [&]() -> Task<> {
    NativeFeed sender(native, "", feed::Purpose::kDeliver);
    co_await sender.start(installed(native.table->schema, kFeederColumns, std::move(rows)), require_accepted);
    co_await sender.drain();
  });
}

void load_topology(const Target& target, Backfill& backfill, const std::stop_token& stop) {
  const Fleet& fleet = target.workload.fleet();
  NativeClient native(target, topology_of(target.table));
  native.run(stop, [&]() -> Task<> {
    NativeFeed sender(native, "", feed::Purpose::kDeliver);
    const auto take = [&] { return backfill.next_meter.fetch_add(kBulkRequestRows); };
    for (int64_t first = take(); first < fleet.meters(); first = take()) {
      std::vector<Record> rows = first == 0 ? target.workload.probes(0) : std::vector<Record>();
      for (int64_t meter = first; meter < std::min(first + kBulkRequestRows, fleet.meters()); ++meter)
        Fleet::place(rows.emplace_back(Record{fleet.meter_id(meter)}), fleet.traits(meter));
      Batch batch = installed(native.table->schema, kTopologyColumns, std::move(rows));
      co_await sender.drain();
      co_await sender.start(std::move(batch), require_accepted);
    }
    co_await sender.drain();
  });
}

void load_history(const Target& target, int sender, Backfill& backfill, const std::stop_token& stop) {
  const WorkloadOptions& workload = target.workload.options();
  const int64_t step = kReportPeriod * kBulkRequestRows / workload.meters + 1;
  const auto sent_before_run = [&](int64_t from) {
    std::vector<Delivery> sent;
    for (int feed = 0; feed < workload.feeds; ++feed) {
      std::vector<Scheduled> owed;
      for (const ReadingId id :
           target.workload.due_between(feed, from, std::min(from + step, workload.begin))) {
        for (const Scheduled& sending : target.workload.schedule(id)) {
          if (sending.at >= workload.end) continue;
          sending.at < workload.begin ? sent.push_back(sending.delivery) : owed.push_back(sending);
        }
      }
      const std::scoped_lock lock(backfill.mutex);
      std::ranges::copy(owed, std::back_inserter(backfill.owed[feed]));
    }
    return sent;
  };
  NativeClient native(target);
  native.run(stop, [&]() -> Task<> {
    NativeFeed feed(native, feed_name(sender), feed::Purpose::kDeliver);
    const auto take = [&] { return workload.first_due() + backfill.next_step++ * step; };
    for (int64_t from = take(); from < workload.begin; from = take()) {
      std::vector<Delivery> deliveries = sent_before_run(from);
      Batch batch = make_batch(target.workload, native.table->schema, deliveries);
      co_await feed.drain();
      co_await feed.start(std::move(batch), [&, deliveries = std::move(deliveries)](auto outcomes) {
        target.ledger.report(deliveries, outcomes);
      });
    }
    co_await feed.drain();
  });
}

void resend_native(const Target& target, int64_t event_time, Delays& acknowledgements,
                   const std::stop_token& stop) {
  const WorkloadOptions& workload = target.workload.options();
  const int64_t step = kReportPeriod * kBulkRequestRows / workload.meters + 1;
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
