#include "window/scan/pair_columns.h"

#include "expr/key_words.h"
#include "lsm/rows/keys.h"

namespace millrace::window {
namespace {

using expr::Expr;

Expr with_previous_columns(const Expr& value) {
  return expr::rewrite(value, [](const Expr& node) -> std::optional<Expr> {
    if (!is_of_previous(node)) return {};
    return expr::column(kFirstPreviousColumn + Attribute::of(node).column, node.type);
  });
}

void add_once(Rows& columns, uint32_t column) {
  if (std::ranges::count(columns, column) == 0) columns.push_back(column);
}

}  // namespace

void use_previous_columns(NumberedAttributes& attributes) {
  for (auto& [input, attribute] : attributes) {
    if (reach_of(*attribute) > 0us)
      attribute = std::make_shared<const Expr>(with_previous_columns(*attribute));
  }
}

void add_pair_columns(const CompiledPaneSet& set, std::set<uint32_t>& columns) {
  for (const uint32_t input : set.columns) {
    if (is_stored_input(input)) {
      columns.insert(column_of_input(input));
    } else {
      expr::add_columns_used(with_previous_columns(*set.attributes.at(input)), columns);
    }
  }
}

PairColumns::PairColumns(const partition::TableDef& table, std::span<const uint32_t> wanted)
    : read(lsm::Shape{.key = table.key, .time = table.event_time}.order()),
      series_size(read.size() - 1),
      of_previous{table.event_time} {
  for (const uint32_t column : wanted) {
    add_once(read, column % kFirstPreviousColumn);
    if (column >= kFirstPreviousColumn) add_once(of_previous, column - kFirstPreviousColumn);
  }
  for (const uint32_t column : read) {
    if (column >= table.schema.size())
      throw Error(sqlstate::kUnavailable, "this node has yet to hear of a new column");
    types.push_back(table.schema[column].type);
  }
}

Batch PairColumns::series_of(const Batch& records) const {
  return {{records.columns.begin(), records.columns.begin() + series_size}, records.rows};
}

std::vector<lsm::Bound> PairColumns::bounds_for(const Batch& series) const {
  if (series_size == 0 || series.rows == 0 || expr::is_spelled(types.front())) return {};
  const Column& first = series.columns.front();
  Rows sorted = lsm::sorted_by(series, Rows{0});
  const auto repeats = std::ranges::unique(
      sorted, [&](uint32_t one, uint32_t other) { return compare_values(first, one, first, other) == 0; });
  sorted.erase(repeats.begin(), repeats.end());
  const Column values = first.take(sorted);
  return {{read.front(), values.slice(0, 1), values.slice(sorted.size() - 1, sorted.size()), values}};
}

Rows places_in(std::span<const uint32_t> all, std::span<const uint32_t> columns) {
  Rows places;
  for (const uint32_t column : columns) {
    places.push_back(std::ranges::find(all, column) - all.begin());
    invariant(places.back() < all.size(), "a pair has the columns that its scan reads");
  }
  return places;
}

std::optional<Batch> CursorChain::next(Timestamp before) {
  for (; next_ < cursors_.size(); cursors_[next_++].reset()) {
    if (cursors_[next_]->extent().begin >= before) continue;
    if (std::optional<Batch> batch = cursors_[next_]->next()) return batch;
  }
  return std::nullopt;
}

}  // namespace millrace::window
