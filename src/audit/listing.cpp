#include "audit/listing.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

#include "audit/protocol.h"
#include "column/builder.h"
#include "expr/expr.h"

namespace millrace::audit {
namespace {

constexpr std::array<std::string_view, 3> kPorts{"sql", "http", "listen"};
constexpr std::array<std::string_view, 5> kOutcomes{"ok", "refused", "failed", "rolled back", "unknown"};

// Takes each run's segments from the last to the first, so a row's latest event is the first that it meets.
class Rows {
 public:
  void add(SegmentId id, const Bytes& segment) {
    if (const std::pair source(id.section, id.run); std::exchange(source_, source) != source) seen_.clear();
    const std::vector<Event> events = events_of(segment);
    for (const Event& event : std::views::reverse(events)) {
      if (seen_.insert(event.id).second) add(event);
    }
  }

  Batch oldest_first() const {
    std::vector<uint32_t> order(times_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [this](uint32_t row) { return std::pair(times_[row], ~row); });
    BatchBuilder sorted(types_of(columns()));
    sorted.append(rows_.view(), order);
    return sorted.view();
  }

 private:
  void add(const Event& event) {
    times_.push_back(event.at);
    size_t column = 0;
    rows_[column++].add(micros(event.at));
    for (const std::string_view text : std::initializer_list<std::string_view>{
             event.actor.user, event.actor.client, event.node,
             kPorts.at(std::to_underlying(event.actor.port)), event.action.name, event.action.object,
             event.action.detail, kOutcomes.at(std::to_underlying(event.outcome)),
             event.outcome == Outcome::kOk ? "00000" : std::string_view(event.sqlstate)}) {
      ColumnBuilder& out = rows_[column++];
      text.empty() ? out.add_null() : out.add_string(text);
    }
    rows_[column++].add(static_cast<int64_t>(event.count));
    rows_[column].add(micros(event.last_at));
  }

  std::pair<Section, uint64_t> source_;
  boost::unordered_flat_set<uint64_t> seen_;
  std::vector<Timestamp> times_;
  BatchBuilder rows_{types_of(columns())};
};

// The nodes that have a segment, by the lengths of their copies.
using Copies = std::multimap<uint64_t, Address, std::greater<>>;

// Empty if it has expired meanwhile.
Task<Bytes> fetch(Rpc& rpc, SegmentId id, const Copies& copies) {
  Result<Bytes> segment;
  for (const auto& [bytes, node] : copies) {
    segment = co_await rpc.call(node, ReadSegment{id}, kPatience);
    if (segment && !segment->empty()) break;
  }
  co_return or_throw(std::move(segment));
}

}  // namespace

const Schema& columns() {
  using namespace expr;
  static const Schema kColumns{{"at", kTimestamp},  {"user_name", kText}, {"client", kText},
                               {"node", kText},     {"port", kText},      {"action", kText},
                               {"object", kText},   {"detail", kText},    {"outcome", kText},
                               {"sqlstate", kText}, {"count", kBigint},   {"last_at", kTimestamp}};
  return kColumns;
}

Task<Batch> list_rows(Rpc& rpc, catalog::Service& catalog, std::string user) {
  or_throw(co_await catalog.confirm_rights({&kEveryRelation, 1}));
  const auto state = catalog.state();
  if (!state->allows(user, Right::kAdmin)) throw catalog::no_administrator(user);

  Runtime& runtime = rpc.runtime();
  Inventory longest;
  std::map<SegmentId, Copies> segments;
  std::optional<Error> failure;
  size_t answers = 0;
  const auto ask = [&](size_t index) -> Task<> {
    const Address& node = state->nodes[index].address;
    const Result<Inventory> held = co_await rpc.call(node, ListSegments{.is_for_reader = true}, kPatience);
    if (!held) {
      failure = held.error();
      co_return;
    }
    answers += state->is_keeper(node) ? 1 : 0;
    for (const auto& [id, extent] : *held) {
      segments[id].emplace(extent.bytes, node);
      if (extent.bytes > longest[id].bytes) longest[id] = extent;
    }
  };
  co_await for_each_index(runtime, state->nodes.size(), state->nodes.size(), ask);
  if (answers == 0 && failure)
    throw Error(sqlstate::kUnavailable, "no node that keeps the audit log answers: {}", failure->message());
  for (const SegmentId id : expired(longest, kSectionBytes)) segments.erase(id);

  const auto rows = std::make_shared<Rows>();
  for (const auto& [id, copies] : std::views::reverse(segments)) {
    const Bytes segment = co_await fetch(rpc, id, copies);
    co_await offload(runtime, Priority::kScan, [rows, id, segment] { rows->add(id, segment); });
  }
  co_return co_await offload(runtime, Priority::kScan, [rows] { return rows->oldest_first(); });
}

}  // namespace millrace::audit
