// Once the heads' partition has logged a fence, every further head comes from a writer whose token is no
// lower. Such a head names only that writer's rows, and those of a head that it has read behind the fence. So
// an older row is of no use unless it is named by the last head from before the fence, or by a later one.
#include "window/export/compaction.h"

#include "lsm/rows/keys.h"
#include "partition/routing/erasure.h"
#include "window/definition/stacking.h"
#include "window/export/compaction_messages.h"
#include "window/read/old_pages.h"
#include "window/read/saved_scans.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 6s;
constexpr Duration kAnswerTimeout = 1h;
constexpr size_t kDroppedAtOnce = 1 << 13;

// A record of the table, without its values.
struct Record {
  Record(const Batch& records, size_t row)
      : page(records.columns[SavedColumn::kPage].as<int32_t>()[row]),
        number(records.columns[SavedColumn::kNumber].as<int64_t>()[row]),
        end(timestamp(records.columns[SavedColumn::kWindowEnd].as<int64_t>()[row])),
        weight(records.columns[SavedColumn::kWeight].as<int64_t>()[row]),
        head(records.columns[SavedColumn::kHead].string(row)) {}

  bool is_head() const { return page == 0 && number >= 0; }

  int32_t page;
  int64_t number;
  Timestamp end;
  int64_t weight;
  std::string_view head;  // Or an old page.
};

void note_head(const Record& record, uint32_t fence, Needed& needed) {
  const Bytes stored = Bytes::copy_of(record.head);
  Head head;
  if (record.number >= kFirstHeadNumber) {
    head = from_stored<Head>(stored);
  } else {
    head.rows = {from_stored<OldHead>(stored).pages_number, 1};
  }
  if (head.fencing_token < fence) needed.first_head = std::max(needed.first_head, record.number);
  (needed.heads[record.number] = head.patches).push_back(head.rows);
  needed.heads.erase(needed.heads.begin(), needed.heads.lower_bound(needed.first_head));
}

NeededRows list_needed(const lsm::Snapshot& records, const ListNeededRows& request) {
  NeededRows needed{{.begin = request.from}};
  const lsm::Bound of_heads{SavedColumn::kNumber, expr::repeat(expr::constant(expr::kBigint, int64_t{0}))};
  for (const auto& cursor :
       records.scan({needed.ends, lsm::consecutive(SavedColumn::kFirstOfRow), {of_heads}})) {
    while (cursor->extent().overlaps(needed.ends)) {
      const std::optional<Batch> batch = cursor->next();
      if (!batch) break;
      for (size_t row = 0; row < batch->rows; ++row) {
        const Record record(*batch, row);
        if (!record.is_head() || !needed.ends.contains(record.end)) continue;
        note_head(record, request.fence, needed.windows[record.end]);
        if (needed.windows.size() > request.windows_max)
          needed.ends.end = needed.windows.extract(std::prev(needed.windows.end())).key();
      }
    }
  }
  return needed;
}

bool is_needed(const Record& record, const NeededRows& needed, uint32_t fence) {
  const auto window = needed.windows.find(record.end);
  const bool has_head = window != needed.windows.end();
  if (record.is_head()) return !has_head || record.number >= window->second.first_head;
  return (record.head.empty() && record.weight >= fence) || (has_head && window->second.names(record.number));
}

// The keys of the next records that are not needed. None at the cursor's end.
Batch next_unneeded(lsm::Cursor& cursor, const DropOtherRows& request) {
  BatchBuilder keys(std::array{expr::kInteger, expr::kBigint, expr::kTimestamp});
  while (keys.size() < kDroppedAtOnce) {
    const std::optional<Batch> batch = cursor.next();
    if (!batch) break;
    Rows rows = lsm::consecutive(batch->rows);
    std::erase_if(rows,
                  [&](uint32_t row) { return is_needed({*batch, row}, *request.needed, request.fence); });
    keys.append(*batch, rows);
  }
  return keys.view();
}

Task<ListNeededRows::Reply> answer(const Context& context, ListNeededRows request) {
  const partition::Views views = co_await context.partitions.read(
      request.table, {request.partition}, {.confirmed = true, .fence = request.fence});
  if (views.served.empty()) co_return {.ask_instead = views.redirected.front().leader};
  co_return {co_await offload(
      context.runtime, Priority::kScan,
      [records = views.served.front().records, request] { return list_needed(records, request); })};
}

Task<DropOtherRows::Reply> answer(const Context& context, DropOtherRows request) {
  const partition::Views views = co_await context.partitions.read(
      request.table, {request.partition}, {.confirmed = true, .fence = request.fence});
  if (views.served.empty()) co_return {.ask_instead = views.redirected.front().leader};
  const lsm::ScanSpec spec{request.needed->ends, lsm::consecutive(SavedColumn::kFirstOfRow)};
  for (std::unique_ptr<lsm::Cursor>& owned : views.served.front().records.scan(spec)) {
    const auto next = [cursor = std::shared_ptr(std::move(owned)), request] {
      return next_unneeded(*cursor, request);
    };
    for (Batch keys; (keys = co_await offload(context.runtime, Priority::kScan, next)).rows > 0;) {
      using partition::ErasureCommand;
      co_await send(context.router, ErasureCommand{request.table, request.partition,
                                                   ErasureCommand::Drop{keys, request.fence}});
      context.runtime.metrics()["window_rows_dropped_total"] += static_cast<int64_t>(keys.rows);
    }
  }
  co_return {true};
}

template <class Request>
auto ask(partition::Router& router, Request request)
    -> Task<typename decltype(Request::Reply::answer)::value_type> {
  auto found = co_await partition::ask_role(router, request.table, request.partition, kPatience,
                                            kAnswerTimeout, [&] { return request; });
  if (!found) throw partition::unreachable(*router.table(request.table), std::array{request.partition});
  co_return std::move(*found);
}

}  // namespace

std::optional<Rows> saved_columns_of_hash_key(const catalog::State& state, const catalog::ViewDef& view) {
  std::optional<Rows> columns = places_of_hash_key(state, view);
  if (!columns) return std::nullopt;
  const SavedLayout layout(parse_plan(view.plan));
  for (uint32_t& column : *columns) column = SavedColumn::kFirstOfRow + layout.column_of_key(column);
  return columns;
}

Task<Timestamp> first_saved_end(partition::Router& router, partition::TableId saved_in) {
  const partition::PartitionId of_heads = partitions_of_pages(*router.table(saved_in), 0, 0).front();
  const NeededRows first = co_await ask(router, ListNeededRows{saved_in, of_heads, 0, kBeginningOfTime, 1});
  co_return first.windows.empty() ? kEndOfTime : first.windows.begin()->first;
}

Task<> await_rewriting(partition::Router& router, catalog::Service& catalog, partition::TableId saved_in,
                       Rewriting wanted) {
  for (Duration pause = 20ms;; pause = std::min<Duration>(pause + pause / 8, 2s)) {
    router.table(saved_in);  // It may have been dropped.
    const std::shared_ptr<const catalog::State> state = catalog.state();
    const Future<bool> is_done(router.runtime());
    const auto ask_node = [&](Address node) -> Task<> {
      const Result<bool> reply =
          co_await router.rpc().call(std::move(node), RewriteWindows{saved_in, wanted}, kPatience);
      if (reply.value_or(false)) is_done.set(true);
    };
    const Timer timer = router.runtime().after(pause, [is_done] { is_done.set(false); });
    TaskScope calls;
    for (const catalog::NodeDef& node : state->nodes) calls.spawn(ask_node(node.address));
    if (co_await is_done) co_return;
  }
}

Task<> drop_replaced_rows(partition::Router& router, partition::TableId saved_in, uint32_t fence) {
  const partition::TablePtr table = router.table(saved_in);
  for (Timestamp from = kBeginningOfTime; from < kEndOfTime;) {
    const auto needed = std::make_shared<const NeededRows>(co_await ask(
        router, ListNeededRows{saved_in, partitions_of_pages(*table, 0, 0).front(), fence, from}));
    const size_t count = table->partitions.size();
    co_await for_each_index(router.runtime(), count, count, [&](partition::PartitionId partition) -> Task<> {
      co_await ask(router, DropOtherRows{saved_in, partition, fence, needed});
    });
    from = needed->ends.end;
  }
}

std::vector<std::shared_ptr<void>> serve_compaction(const Context& context, Savers& savers) {
  const auto as_leader = [&context]<class Request>(const Caller& /*caller*/,
                                                   Request request) -> Task<typename Request::Reply> {
    try {
      co_return co_await answer(context, std::move(request));
    } catch (const Error& error) {
      throw for_caller(error);
    }
  };
  return {context.rpc.serve<ListNeededRows>(as_leader), context.rpc.serve<DropOtherRows>(as_leader),
          context.rpc.serve<RewriteWindows>(
              [&savers](const Caller& /*caller*/, RewriteWindows request) -> Task<bool> {
                co_return savers.rewrite(request.saved_in, request.wanted);
              })};
}

}  // namespace millrace::window
