// States that keep the values themselves, as pairs of a group and a value: DISTINCT, and exact percentiles.
#include <algorithm>

#include "column/builder.h"
#include "column/flags.h"
#include "column/kernels.h"
#include "expr/group_table.h"
#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

class ValueLists : public Cells {
 public:
  explicit ValueLists(Type value_type) : pair_types_{kInteger, value_type} {}

  size_t size() const override { return size_; }
  void grow(size_t groups) override { size_ = groups; }

  void update(const Batch& inputs, RowSpan groups) override {
    const Column& values = inputs.columns[0];
    const Column ids{kInteger,
                     generate<uint32_t>(groups.size(), [groups](size_t row) { return groups[row]; })};
    const Batch all{{ids, values}, groups.size()};
    if (values.nulls.empty()) return add(all);
    add(all.take(
        rows_where(all.rows, [nulls = values.nulls.data()](size_t row) { return nulls[row] == 0; })));
  }

  void merge(const Cells& from, const Mapping& mapping, Direction) override {
    if (mapping.count == 0) return;
    const auto& other = static_cast<const ValueLists&>(from);
    Rows targets(other.size_, GroupTable::kNoGroup);
    mapping.for_each([&](size_t to, size_t source) { targets[source] = static_cast<uint32_t>(to); });
    Batch moved = other.pairs();
    const auto target_of = [targets = targets.data(), ids = group_ids(moved)](size_t row) {
      return targets[ids[row]];
    };
    moved.columns[0].values = generate<uint32_t>(moved.rows, target_of);
    if (mapping.count == other.size_) return add(moved);
    add(moved.take(rows_where(
        moved.rows, [ids = group_ids(moved)](size_t row) { return ids[row] != GroupTable::kNoGroup; })));
  }

  void save(Buffer& out) const override {
    encode(out, static_cast<uint32_t>(size_));
    pairs().encode(out);
  }

  void load(Reader& in) override {
    size_ = decode<uint32_t>(in);
    const Batch saved = Batch::decode(in);
    check_saved(std::ranges::equal(saved.columns, pair_types_, {}, &Column::type));
    check_saved(std::ranges::all_of(group_ids(saved), [&](uint32_t group) { return group < size_; }));
    add(saved);
  }

 protected:
  static RowSpan group_ids(const Batch& pairs) { return pairs.columns[0].as<uint32_t>(); }
  const std::vector<Type>& pair_types() const { return pair_types_; }

  virtual void add(const Batch& pairs) = 0;
  virtual Batch pairs() const = 0;

 private:
  std::vector<Type> pair_types_;
  size_t size_ = 0;
};

// Runs the state itself, when it is read, over each group's distinct values.
class Distinct final : public ValueLists {
 public:
  explicit Distinct(const State& state)
      : ValueLists(state.inputs[0].type), state_(state), pairs_(pair_types()) {
    state_.distinct = false;
  }

  size_t memory_bytes() const override { return pairs_.memory_bytes(); }

  Column finish() const override {
    const auto cells = make_cells(state_);
    const Batch all = pairs();
    cells->grow(size());
    if (all.rows > 0) cells->update({{all.columns[1]}, all.rows}, group_ids(all));
    return cells->finish();
  }

 private:
  void add(const Batch& pairs) override {
    Rows ignored;
    pairs_.assign(pairs, ignored);
  }
  Batch pairs() const override { return pairs_.keys(); }

  State state_;
  GroupTable pairs_;
};

std::optional<double> fraction_of(const Expr& constant) {
  return constant.is_null() ? std::nullopt : std::optional(checked_fraction(constant.as<double>()));
}

class Percentiles final : public ValueLists {
 public:
  explicit Percentiles(const State& state)
      : ValueLists(state.inputs[0].type),
        interpolates_(state.kind == State::Kind::kPercentileCont),
        fraction_(fraction_of(evaluate_constant(state.inputs[1]))),
        descending_(state.inputs[2] == boolean(true)),
        pairs_(pair_types()) {}

  size_t memory_bytes() const override { return pairs_.memory_bytes(); }

  Column finish() const override {
    const Batch all = pairs();
    const Rows sorted = sorted_rows(all, std::array{SortKey{0}, SortKey{1, descending_}});
    Rows counts(size());
    for (const uint32_t group : group_ids(all)) ++counts[group];
    ColumnBuilder out(all.columns[1].type);
    RowSpan left = sorted;
    for (const uint32_t count : counts) {
      count == 0 || !fraction_ ? out.add_null() : add_percentile(out, all.columns[1], left.first(count));
      left = left.subspan(count);
    }
    return out.view();
  }

 private:
  void add(const Batch& pairs) override { pairs_.append(pairs); }
  Batch pairs() const override { return pairs_.view(); }

  void add_percentile(ColumnBuilder& out, const Column& values, RowSpan sorted) const {
    const auto count = static_cast<double>(sorted.size());
    if (!interpolates_) {
      const size_t rank = std::max(static_cast<size_t>(std::ceil(*fraction_ * count)), size_t{1});
      // Of equal values that are written differently, the same one is taken in any order of arrival.
      const auto is_before = [&](uint32_t a, uint32_t b) {
        return compare_values(values, a, values, b) * (descending_ ? -1 : 1) < 0;
      };
      const auto equal = std::ranges::equal_range(sorted, sorted[rank - 1], is_before);
      const uint32_t row =
          std::ranges::max(equal, {}, [&](uint32_t candidate) { return bytes_of(values, candidate); });
      return out.append(values, row, row + 1);
    }
    const double position = *fraction_ * (count - 1);
    const double below = values.as<double>()[sorted[static_cast<size_t>(position)]] + 0.0;
    const double above = values.as<double>()[sorted[static_cast<size_t>(std::ceil(position))]] + 0.0;
    const double part = position - std::floor(position);
    out.add(part == 0 ? below : below + part * (above - below));
  }

  bool interpolates_;
  std::optional<double> fraction_;
  bool descending_;
  BatchBuilder pairs_;
};

}  // namespace

std::unique_ptr<Cells> make_distinct(const State& state) { return std::make_unique<Distinct>(state); }
std::unique_ptr<Cells> make_percentiles(const State& state) { return std::make_unique<Percentiles>(state); }

}  // namespace millrace::expr
