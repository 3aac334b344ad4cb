#include "window/scan/widener.h"

#include "column/builder.h"
#include "lsm/rows/keys.h"
#include "window/definition/allowance.h"

namespace millrace::window {
namespace {

using expr::Expr;

// About what it takes to throw and catch.
constexpr size_t kUnitsPerError = 4096;

// Whether the same record would fail again.
bool is_caused_by_record(const Error& error) {
  return !error.is(sqlstate::kOutOfMemory) && !error.is(sqlstate::kCancelled);
}

void append_or_nulls(const expr::Projection& values, const Batch& records, BatchBuilder& results) {
  try {
    results.append(values.evaluate(records));
    return;
  } catch (const Error& error) {
    if (!is_caused_by_record(error)) throw;
  }
  note_work(kUnitsPerError);
  if (records.rows == 1) return results.append(Batch{.rows = 1});
  append_or_nulls(values, records.slice(0, records.rows / 2), results);
  append_or_nulls(values, records.slice(records.rows / 2, records.rows), results);
}

class WideningCursor final : public lsm::Cursor {
 public:
  WideningCursor(Widener& widener, std::unique_ptr<lsm::Cursor> records, partition::Dimensions dimensions)
      : widener_(widener), records_(std::move(records)), dimensions_(std::move(dimensions)) {}

  TimeRange extent() const override { return records_->extent(); }

  std::optional<Batch> next() override {
    std::optional<Batch> batch = records_->next();
    if (batch && batch->rows > 0) batch = widener_.widen(std::move(*batch), dimensions_);
    return batch;
  }

 private:
  Widener& widener_;
  std::unique_ptr<lsm::Cursor> records_;
  partition::Dimensions dimensions_;
};

}  // namespace

Widener::Widener(std::vector<uint32_t> inputs, const NumberedAttributes& attributes, bool is_limited)
    : inputs_(std::move(inputs)), is_limited_(is_limited) {
  std::vector<Expr> values;
  std::set<uint32_t> columns;
  for (const uint32_t input : inputs_) {
    // Only the number of a stored column matters here.
    values.push_back(is_stored_input(input) ? expr::column(column_of_input(input), {})
                                            : *attributes.at(input));
    expr::add_columns_used(values.back(), columns);
  }
  columns_.assign(columns.begin(), columns.end());
  for (const Expr& value : values) input_places_.push_back(place_of(value));
}

uint32_t Widener::place_of(const Expr& column_or_attribute) {
  if (column_or_attribute.is_column())
    return std::ranges::lower_bound(columns_, column_or_attribute.index) - columns_.begin();
  const Attribute attribute = Attribute::of(column_or_attribute);
  auto step = std::ranges::find(steps_, attribute.join, &Step::join);
  if (step == steps_.end()) {
    Step added{attribute.join};
    std::vector<Expr> values = attribute.join.keys;
    values.push_back(attribute.join.time);
    for (Expr& value : values) {
      value = expr::rewrite(value, [this](const Expr& node) -> std::optional<Expr> {
        if (!node.is_column() && !is_attribute(node)) return {};
        return expr::column(place_of(node), node.type);
      });
      added.can_fail |= expr::can_fail(value);
      expr::add_columns_used(value, added.used_places);
    }
    added.keys_and_time = expr::Projection(values);
    step = steps_.insert(steps_.end(), std::move(added));
  }
  const auto [place, is_new] =
      step->places.try_emplace(attribute.column, columns_.size() + added_types_.size());
  if (is_new) added_types_.push_back(attribute.type);
  return place->second;
}

std::vector<Type> Widener::input_types(std::span<const Type> table) const {
  std::vector<Type> types;
  types.reserve(input_places_.size());
  for (const uint32_t place : input_places_)
    types.push_back(place < columns_.size() ? table[columns_[place]] : added_types_[place - columns_.size()]);
  return types;
}

// Nothing if the step is given up.
std::optional<Batch> Widener::compute_keys(const Step& step, const Batch& records) const {
  const auto is_given_up = [this](uint32_t place) { return given_up_places_.contains(place); };
  if (is_given_up(step.places.begin()->second) || std::ranges::any_of(step.used_places, is_given_up))
    return {};
  const auto compute = [&] {
    if (!step.can_fail) return step.keys_and_time.evaluate(records);
    std::vector<Type> types;
    types.reserve(step.join.keys.size() + 1);
    for (const Expr& key : step.join.keys) types.push_back(key.type);
    types.push_back(expr::kTimestamp);
    // The columns of later steps cannot be sliced yet.
    Batch known = records;
    for (size_t added = 0; added < added_types_.size(); ++added) {
      Column& column = known.columns[columns_.size() + added];
      if (column.values.empty()) column = Column::all_null(added_types_[added], records.rows);
    }
    BatchBuilder keys(types);
    append_or_nulls(step.keys_and_time, known, keys);
    return keys.view();
  };
  if (!is_limited_) return compute();
  try {
    return within_units(kUnitsGranted + kUnitsPerRecord * records.rows, compute);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kOutOfMemory)) throw;
    return {};
  }
}

void Widener::look_up(const Step& step, const partition::Dimensions& dimensions, Batch& records) {
  std::optional<Batch> keys = compute_keys(step, records);
  if (!keys) {
    for (const auto& [column, place] : step.places) {
      given_up_places_.insert(place);
      records.columns[place] = Column::all_null(added_types_[place - columns_.size()], records.rows);
    }
    return;
  }
  const Column times = std::move(keys->columns.back());
  keys->columns.pop_back();
  std::vector<partition::DimensionColumn> wanted;
  wanted.reserve(step.places.size());
  for (const auto& [column, place] : step.places)
    wanted.push_back({column, added_types_[place - columns_.size()]});
  Batch found = dimensions.at(step.join.dimension).as_of(*keys, times, wanted);
  for (size_t i = 0; const auto& [column, place] : step.places)
    records.columns[place] = std::move(found.columns[i++]);
}

Batch Widener::widen(Batch records, const partition::Dimensions& dimensions) {
  if (steps_.empty() && std::ranges::is_sorted(input_places_)) return records;
  records.columns.resize(columns_.size() + added_types_.size());
  for (const Step& step : steps_) look_up(step, dimensions, records);
  return lsm::project(records, input_places_);
}

std::unique_ptr<lsm::Cursor> Widener::widen(std::unique_ptr<lsm::Cursor> records,
                                            partition::Dimensions dimensions) {
  if (steps_.empty() && std::ranges::is_sorted(input_places_)) return records;
  return std::make_unique<WideningCursor>(*this, std::move(records), std::move(dimensions));
}

bool Widener::has_given_up(const NumberedAttributes& attributes) const {
  return std::ranges::any_of(attributes, [this](const auto& attribute) {
    const size_t input = std::ranges::find(inputs_, attribute.first) - inputs_.begin();
    return input < inputs_.size() && given_up_places_.contains(input_places_[input]);
  });
}

}  // namespace millrace::window
