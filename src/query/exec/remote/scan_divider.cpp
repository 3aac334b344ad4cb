#include "query/exec/remote/scan_divider.h"

#include "column/kernels.h"
#include "query/optimize/summary_route.h"

namespace millrace::query {
namespace {

// Handing out less than this many pages of a component's index costs more than it saves.
constexpr size_t kPortionPagesMin = 2;
// A round of fewer such portions ends about as soon as a follower could start.
constexpr size_t kHelpedPortionsMin = 4;
// So that lanes end together. A range of keys costs a block of every component, so there are fewer of those.
constexpr size_t kPortionsPerLane = 8;
constexpr size_t kKeyRangesPerLane = 2;
// A lane gets more than two only if they are this many times the least, since a follower waits for each.
constexpr size_t kAmplePortion = 16;
// Dividing by key may add this part to the rows that are read.
constexpr size_t kKeyOverheadShare = 8;
constexpr uint64_t kRoundGrowthMax = 8;

bool gives_rows_only_at_end(const Fragment& fragment) {
  if (fragment.shuffle) return true;
  if (fragment.ops.empty()) return false;
  const auto* aggregate = std::get_if<Aggregate>(&fragment.ops.back());
  const auto* sort = std::get_if<Sort>(&fragment.ops.back());
  return (aggregate && aggregate->phase == Aggregate::Phase::kPartial) || (sort && sort->limit);
}

// A helper's results pass through the leader, which pays only if they are less than the records.
bool may_drop_rows(const Op& op) {
  return !std::holds_alternative<Project>(op) && !std::holds_alternative<Hop>(op) &&
         !std::holds_alternative<Window>(op) && !std::holds_alternative<Limit>(op);
}

bool has_one_value(std::span<const lsm::Bound> bounds, uint32_t column) {
  return std::ranges::any_of(bounds, [&](const lsm::Bound& bound) {
    return bound.column == column && bound.low && bound.high &&
           compare_values(*bound.low, 0, *bound.high, 0) == 0;
  });
}

}  // namespace

ScanDivider::ScanDivider(std::shared_ptr<const FragmentWork> work, std::vector<partition::Snapshot> snapshots,
                         Unread unread, const lsm::Tuning& tuning, size_t helpers)
    : work_(std::move(work)),
      fragment_(work_->fragment),
      snapshots_(std::move(snapshots)),
      unread_(std::move(unread)),
      block_rows_(tuning.block_rows),
      portion_rows_min_(kPortionPagesMin * tuning.page_blocks * tuning.block_rows),
      helpers_(std::ranges::any_of(fragment_.ops, may_drop_rows) ? helpers : 0),
      sort_column_(lsm::Shape{.key = work_->table->key, .time = work_->table->event_time}.order().front()) {}

Round ScanDivider::next(uint64_t result_bytes) {
  if (!rows_) {
    for (const partition::Snapshot& snapshot : std::exchange(snapshots_, {})) add_stretches(snapshot);
    std::ranges::sort(stretches_, std::greater(),
                      [](const Stretch& stretch) { return std::pair(stretch.time.end, stretch.partition); });
  }
  const bool keeps_keys_together = fragment_.per_partition || fragment_.aside;
  const uint64_t rows_wanted = round_rows(result_bytes);
  const size_t stretches_wanted = keeps_keys_together ? work_->lanes : 1;
  Round round;
  std::vector<Stretch> taken;
  uint64_t rows = 0;
  while (!stretches_.empty() && (rows < rows_wanted || taken.size() < stretches_wanted)) {
    const Stretch& stretch = taken.emplace_back(std::move(stretches_.front()));
    stretches_.pop_front();
    rows += rows_of(stretch.parts);
    round.reached[stretch.partition] = stretch.time.begin;
  }
  // The first few blocks mostly satisfy a LIMIT.
  const bool may_end_soon =
      !rows_ && !fragment_.ops.empty() && std::holds_alternative<Limit>(fragment_.ops.back());
  rows_ = rows;
  const size_t nodes = !may_end_soon && rows >= kHelpedPortionsMin * portion_rows_min_ ? helpers_ + 1 : 1;
  round.portions = keeps_keys_together ? by_key(taken, nodes) : by_part(taken, nodes);
  if (fragment_.race && fragment_.race->column == work_->table->event_time && !fragment_.race->descending &&
      !keeps_keys_together) {
    std::ranges::reverse(round.portions);
    for (Portion& portion : round.portions) std::ranges::reverse(portion.parts);
  }
  round.wants_helpers = nodes > 1 && round.portions.size() > work_->lanes;
  round.is_last = stretches_.empty();
  return round;
}

void ScanDivider::add_stretches(const partition::Snapshot& snapshot) {
  if (unread_.at(snapshot.partition) == kBeginningOfTime) return;
  if (fragment_.aside)
    return stretches_.push_back(
        {.partition = snapshot.partition, .aside = {std::make_shared<partition::Snapshot>(snapshot)}});
  std::vector<lsm::Part> parts = wanted_parts(snapshot);
  // Every lane has groups of its own, which would cost more than its share of the summaries.
  if (rows_of(parts) > portion_rows_min_) {
    if (const auto route = route_summaries(fragment_, fragment_.ops, work_->table->event_time, {}))
      lsm::discount_summarized(parts, route->spec);
  }
  for (const lsm::Part& part : parts) {
    if (&part == parts.data() ||
        (!fragment_.per_partition && part.extent.end <= stretches_.back().time.begin))
      stretches_.push_back({snapshot.partition, {}, part.extent});
    Stretch& stretch = stretches_.back();
    stretch.parts.push_back(part);
    stretch.time.begin = std::min(stretch.time.begin, part.extent.begin);
  }
  if (!parts.empty()) stretches_.back().time.begin = kBeginningOfTime;
}

std::vector<lsm::Part> ScanDivider::wanted_parts(const partition::Snapshot& snapshot) const {
  const lsm::ScanSpec& scan = fragment_.scan;
  const Timestamp end = std::min(scan.time.end, unread_.at(snapshot.partition));
  const Timestamp begin = std::min(end, std::max(scan.time.begin, snapshot.header.shown_from()));
  std::vector<lsm::Part> parts = lsm::parts_of(snapshot.records, {begin, end});
  std::ranges::sort(parts, std::greater(), [](const lsm::Part& part) { return part.extent.end; });
  const bool seeks_one = has_one_value(scan.bounds, sort_column_);
  std::optional<KeyList> own;
  if (fragment_.sought) own = fragment_.sought->in_partition(*work_->table, snapshot.partition);
  if (!own && !seeks_one) return parts;
  for (lsm::Part& part : parts) {
    const size_t seeks = own ? own->within(*work_->table, part.extent).values.rows : 1;
    if (!part.in_memory || seeks == 0) part.rows = std::min<uint64_t>(part.rows, seeks * block_rows_);
  }
  std::erase_if(parts, [](const lsm::Part& part) { return part.rows == 0; });
  return parts;
}

// The coordinator holds a piece back until it is whole, and should not need its disk for that. But every lane
// of a round indexes the joins' rows anew, which must not outweigh the round.
uint64_t ScanDivider::round_rows(uint64_t result_bytes) const {
  if (gives_rows_only_at_end(fragment_)) return UINT64_MAX;
  uint64_t indexed = 0;
  for (const Op& op : fragment_.ops) {
    if (const auto* join = std::get_if<Join>(&op)) indexed += join->right_rows.rows * work_->lanes;
  }
  const uint64_t bytes_wanted = work_->memory->page_bytes_max() / 8 + kRoundGrowthMax;
  const uint64_t rows = rows_ ? *rows_ * bytes_wanted / std::max(result_bytes, bytes_wanted / kRoundGrowthMax)
                              : portion_rows_min_;
  return std::max(rows, kRoundGrowthMax * indexed);
}

std::vector<Portion> ScanDivider::by_part(std::span<const Stretch> stretches, size_t nodes) const {
  const uint64_t lane_rows = *rows_ / (nodes * work_->lanes);
  const uint64_t size = std::max(lane_rows / kPortionsPerLane, std::clamp(lane_rows / 2, portion_rows_min_,
                                                                          kAmplePortion * portion_rows_min_));
  struct Unfilled {
    size_t place;
    uint64_t rows = 0;
  };
  std::map<std::pair<partition::PartitionId, uint32_t>, Unfilled> unfilled;  // By home too.
  std::vector<Portion> portions;
  for (const Stretch& stretch : stretches) {
    for (lsm::Part part : stretch.parts) {
      part.count = std::max<uint64_t>(part.rows / size, 1);
      part.rows /= part.count;
      for (; part.number < part.count; ++part.number) {
        const uint32_t home = part.identity ? (*part.identity + part.number * nodes / part.count) % nodes : 0;
        const auto [open, is_new] = unfilled.try_emplace({stretch.partition, home}, portions.size());
        if (is_new) portions.push_back({.partition = stretch.partition, .home = home});
        portions[open->second.place].parts.push_back(part);
        open->second.rows += part.rows;
        if (open->second.rows >= size) unfilled.erase(open);
      }
    }
  }
  return portions;
}

std::vector<Portion> ScanDivider::by_key(std::span<const Stretch> stretches, size_t nodes) const {
  const size_t lanes = nodes * work_->lanes;
  const size_t ranges =
      stretches.size() < lanes ? kKeyRangesPerLane * lanes / std::max<size_t>(stretches.size(), 1) : 1;
  std::vector<Portion> portions;
  for (size_t place = 0; place < stretches.size(); ++place) {
    const Stretch& stretch = stretches[place];
    const std::vector<Expr> edges = dividing_keys(stretch, ranges);
    const size_t count = edges.size() + 1;
    for (size_t range = 0; range < count; ++range) {
      Portion& portion = portions.emplace_back(stretch.partition, stretch.parts, stretch.aside);
      portion.home = (place + range * nodes / count) % nodes;
      if (edges.empty()) continue;
      for (lsm::Part& part : portion.parts) part.rows /= count;
      portion.keys = {.column = sort_column_};
      if (range > 0) portion.keys->low = edges[range - 1];
      if (range < edges.size()) portion.keys->high = edges[range];
    }
  }
  return portions;
}

// The rows that an operator gathers agree in the hash key. So ranges of one of its columns keep them
// together, as partitions do. A join's partner comes whole, and would be read again for each range.
std::vector<Expr> ScanDivider::dividing_keys(const Stretch& stretch, size_t count) const {
  if (fragment_.has_partners() || std::ranges::count(work_->table->hash_key, sort_column_) == 0) return {};
  const lsm::Part* largest = nullptr;
  uint64_t overhead = 0;  // Of each range. Rows in memory are in no order, but are quickly passed over.
  for (const lsm::Part& part : stretch.parts) {
    overhead += part.in_memory ? part.rows / 4 : block_rows_ / 2;
    if (!part.in_memory && (!largest || part.rows > largest->rows)) largest = &part;
  }
  count = std::min(count, rows_of(stretch.parts) / std::max(portion_rows_min_, kKeyOverheadShare * overhead));
  if (!largest || count < 2) return {};
  std::vector<Column> keys = lsm::dividing_keys(*largest, count);
  std::ranges::sort(keys, [](const Column& a, const Column& b) { return compare_values(a, 0, b, 0) < 0; });
  std::vector<Expr> edges;
  for (const Column& key : keys) {
    if (Expr edge = expr::constant(key); edges.empty() || edge != edges.back())
      edges.push_back(std::move(edge));
  }
  return edges;
}

}  // namespace millrace::query
