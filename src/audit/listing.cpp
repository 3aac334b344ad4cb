#include "audit/listing.h"

#include <boost/unordered/unordered_flat_set.hpp>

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
  Batch of(SegmentId id, const Bytes& segment) {
    if (const std::pair source(id.section, id.run); std::exchange(source_, source) != source) seen_.clear();
    const std::vector<Event> events = events_of(segment);
    std::map<uint64_t, const Event*> latest;
    for (const Event& event : events) latest[event.id] = &event;
    BatchBuilder rows(types_of(columns()));
    for (const Event& event : events) {
      if (seen_.insert(event.id).second) add(rows, *latest[event.id]);
    }
    return rows.view();
  }

 private:
  static void add(BatchBuilder& rows, const Event& event) {
    size_t column = 0;
    rows[column++].add(micros(event.at));
    for (const std::string_view text : std::initializer_list<std::string_view>{
             event.actor.user, event.actor.client, event.node,
             kPorts.at(std::to_underlying(event.actor.port)), event.action.name, event.action.object,
             event.action.detail, kOutcomes.at(std::to_underlying(event.outcome)),
             event.outcome == Outcome::kOk ? "00000" : std::string_view(event.sqlstate)}) {
      ColumnBuilder& out = rows[column++];
      text.empty() ? out.add_null() : out.add_string(text);
    }
    rows[column++].add(static_cast<int64_t>(event.count));
    rows[column].add(micros(event.last_at));
  }

  std::pair<Section, uint64_t> source_;
  boost::unordered_flat_set<uint64_t> seen_;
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

Task<std::map<SegmentId, Copies>> find_segments(Rpc& rpc, catalog::Service& catalog, std::string user) {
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
  co_return segments;
}

struct Listing {
  Task<std::optional<Batch>> next() {
    if (!left) left = co_await find_segments(rpc, catalog, user);
    while (!left->empty()) {
      const auto last = left->extract(std::prev(left->end()));
      const Bytes segment = co_await fetch(rpc, last.key(), last.mapped());
      Batch batch = co_await offload(rpc.runtime(), Priority::kScan, [rows = rows, id = last.key(), segment] {
        return rows->of(id, segment);
      });
      if (batch.rows > 0) co_return batch;
    }
    co_return std::nullopt;
  }

  Rpc& rpc;
  catalog::Service& catalog;
  std::string user;
  std::optional<std::map<SegmentId, Copies>> left;
  std::shared_ptr<Rows> rows = std::make_shared<Rows>();
};

}  // namespace

const Schema& columns() {
  using namespace expr;
  static const Schema kColumns{{"at", kTimestamp},  {"user_name", kText}, {"client", kText},
                               {"node", kText},     {"port", kText},      {"action", kText},
                               {"object", kText},   {"detail", kText},    {"outcome", kText},
                               {"sqlstate", kText}, {"count", kBigint},   {"last_at", kTimestamp}};
  return kColumns;
}

std::function<Task<std::optional<Batch>>()> list_rows(Rpc& rpc, catalog::Service& catalog, std::string user) {
  return std::bind_front(&Listing::next, std::make_shared<Listing>(rpc, catalog, std::move(user)));
}

}  // namespace millrace::audit
