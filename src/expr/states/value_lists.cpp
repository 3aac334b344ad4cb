// States that keep the values themselves, as pairs of a group and a value: DISTINCT and
// string_agg. The latter has values of several columns.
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
  // `kept` are the inputs that make up a value.
  explicit ValueLists(const State& state, Rows kept = {0}) : kept_(std::move(kept)) {
    for (const uint32_t input : kept_) pair_types_.push_back(state.inputs[input].type);
  }

  size_t size() const override { return size_; }
  void grow(size_t groups) override { size_ = groups; }

  void update(const Batch& inputs, RowSpan groups) override {
    const Column& values = inputs.columns[0];
    const Column ids{kInteger,
                     generate<uint32_t>(groups.size(), [groups](size_t row) { return groups[row]; })};
    Batch all{{ids}, groups.size()};
    for (const uint32_t input : kept_) all.columns.push_back(inputs.columns[input]);
    if (values.nulls.empty()) return add(all);
    add(all.take(
        rows_where(all.rows, [nulls = values.nulls.data()](size_t row) { return nulls[row] == 0; })));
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
    add_saved(saved);
  }

 protected:
  static RowSpan group_ids(const Batch& pairs) { return pairs.columns[0].as<uint32_t>(); }
  const std::vector<Type>& pair_types() const { return pair_types_; }

  virtual void add(const Batch& pairs) = 0;
  virtual void add_saved(const Batch& pairs) { add(pairs); }
  virtual Batch pairs() const = 0;

  // Of all `pairs`, which are this list's, those of the groups that `mapping` takes, with their new ids. If
  // that leaves some out, it sets `kept`.
  Batch moved(Batch pairs, const Mapping& mapping, std::optional<Rows>& kept) const {
    if (mapping.to == nullptr && mapping.from == nullptr) return pairs;
    Rows targets(size_, GroupTable::kNoGroup);
    mapping.for_each([&](size_t to, size_t source) { targets[source] = static_cast<uint32_t>(to); });
    pairs.columns[0].values = generate<uint32_t>(
        pairs.rows,
        [targets = targets.data(), ids = group_ids(pairs)](size_t row) { return targets[ids[row]]; });
    if (mapping.count == size_) return pairs;
    kept = rows_where(pairs.rows,
                      [ids = group_ids(pairs)](size_t row) { return ids[row] != GroupTable::kNoGroup; });
    return pairs.take(*kept);
  }

 private:
  Rows kept_;
  std::vector<Type> pair_types_{kInteger};
  size_t size_ = 0;
};

// Runs the state itself, when it is read, over each group's distinct values.
//
// A pair counts the lists that brought it, so that one can be subtracted again. Pairs are hashed only when
// others come to join them: most lists are just loaded, taken apart or read.
class Distinct final : public ValueLists {
 public:
  explicit Distinct(const State& state)
      : ValueLists(state), state_(state), pairs_(BatchBuilder(pair_types()).view()) {
    state_.distinct = false;
  }

  size_t memory_bytes() const override {
    return (table_ ? table_->memory_bytes() : pairs_.memory_bytes()) + weights_.capacity() * sizeof(uint32_t);
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    const auto& other = static_cast<const Distinct&>(from);
    if (mapping.count == 0 || other.weights_.empty()) return;
    std::optional<Rows> kept;
    const Batch theirs = other.moved(other.all_pairs(), mapping, kept);
    may_have_dead_ |= other.may_have_dead_ || direction == Direction::kSubtract;
    Rows weights = kept ? gather(other.weights_, *kept) : other.weights_;
    // Without targets, no two groups become one.
    if (weights_.empty() && mapping.to == nullptr && direction == Direction::kAdd)
      return keep(theirs, std::move(weights));

    Rows places;
    table().assign(theirs, places);
    weights_.resize(table_->size());
    const auto sign = static_cast<uint32_t>(direction);
    for (size_t i = 0; i < places.size(); ++i) weights_[places[i]] += sign * weights[i];
    if (direction == Direction::kAdd ||
        2 * static_cast<size_t>(std::ranges::count(weights_, 0)) <= weights_.size())
      return;
    const Rows live = live_pairs();
    keep(without_unused(all_pairs().take(live)), gather(weights_, live));
  }

  Column finish() const override {
    const auto cells = make_cells(state_);
    const Batch all = pairs();
    cells->grow(size());
    if (all.rows == 0) return cells->finish();
    Batch inputs{{all.columns[1]}, all.rows};
    for (const Expr& constant : std::span(state_.inputs).subspan(1))
      inputs.columns.push_back(repeat(evaluate_constant(constant), all.rows));
    cells->update(inputs, group_ids(all));
    return cells->finish();
  }

 private:
  static Batch without_unused(Batch pairs) {
    if (pairs.columns[1].type.layout() == Layout::kString)
      pairs.columns[1] = without_unused_strings(pairs.columns[1]);
    return pairs;
  }

  void add(const Batch& pairs) override {
    Rows places;
    table().assign(pairs, places);
    weights_.resize(table_->size(), 1);
    for (size_t i = 0; may_have_dead_ && i < places.size(); ++i) ++weights_[places[i]];
  }
  void add_saved(const Batch& pairs) override { keep(pairs, Rows(pairs.rows, 1)); }

  Batch pairs() const override { return may_have_dead_ ? all_pairs().take(live_pairs()) : all_pairs(); }
  Batch all_pairs() const { return table_ ? table_->keys() : pairs_; }
  Rows live_pairs() const {
    return rows_where(weights_.size(),
                      [weights = weights_.data()](size_t pair) { return weights[pair] != 0; });
  }

  // In place of all others. No two are equal.
  void keep(Batch pairs, Rows weights) {
    pairs_ = std::move(pairs);
    weights_ = std::move(weights);
    table_.reset();
  }

  GroupTable& table() {
    if (table_) return *table_;
    Rows places;
    table_.emplace(pair_types()).assign(std::exchange(pairs_, {}), places);
    check_saved(table_->size() == weights_.size());
    return *table_;
  }

  State state_;
  Batch pairs_;  // Until there is a table, which then has them in the same order.
  std::optional<GroupTable> table_;
  Rows weights_;  // By pair. Zero if it has been subtracted, and is dead.
  bool may_have_dead_ = false;
};

class Strings final : public ValueLists {
 public:
  explicit Strings(const State& state) : ValueLists(state, kept_inputs(state)), pairs_(pair_types()) {
    const auto is_set = [&](size_t input) { return state.inputs[input] == boolean(true); };
    uint32_t column = kDelimiter;
    for (size_t key = kFirstKey; key < state.inputs.size(); key += kInputsPerKey)
      order_.push_back({++column, is_set(key + 1), is_set(key + 2)});
    // With these, the order of arrival leaves no trace.
    order_.insert(order_.end(), {SortKey{kValue, is_set(2)}, SortKey{kDelimiter}});
  }

  // The result counts in advance, since a string that repeats is kept only once.
  size_t memory_bytes() const override { return pairs_.memory_bytes() + result_bytes_; }

  void merge(const Cells& from, const Mapping& mapping, Direction) override {
    const auto& other = static_cast<const Strings&>(from);
    std::optional<Rows> kept;
    if (mapping.count > 0) add(other.moved(other.pairs(), mapping, kept));
  }

  Column finish() const override {
    if (result_bytes_ > StringsWriter::kBytesMax) {
      throw Error(sqlstate::kLimitExceeded, "the results of string_agg exceed {} MiB",
                  StringsWriter::kBytesMax >> 20);
    }
    const Batch all = pairs();
    const Rows sorted = sorted_rows(all, order_);
    const RowSpan groups = group_ids(all);
    ColumnBuilder out(all.columns[kValue].type);
    std::string joined;
    for (size_t group = 0, next = 0; group < size(); ++group) {
      const size_t first = next;
      for (joined.clear(); next < sorted.size() && groups[sorted[next]] == group; ++next) {
        if (next > first) joined += text_at(all.columns[kDelimiter], sorted[next]);
        joined += text_at(all.columns[kValue], sorted[next]);
      }
      next == first ? out.add_null() : out.add_string(joined);
    }
    return out.view();
  }

 private:
  // Among the state's inputs,
  static constexpr uint32_t kFirstKey = 3;
  static constexpr uint32_t kInputsPerKey = 3;
  // and among the columns of pairs.
  static constexpr uint32_t kValue = 1;
  static constexpr uint32_t kDelimiter = 2;

  static Rows kept_inputs(const State& state) {
    Rows kept{0, 1};
    for (uint32_t key = kFirstKey; key < state.inputs.size(); key += kInputsPerKey) kept.push_back(key);
    return kept;
  }

  static std::string_view text_at(const Column& column, size_t row) {
    return column.is_null(row) ? std::string_view() : column.string(row);
  }

  void add(const Batch& pairs) override {
    pairs_.append(pairs);
    for (const uint32_t column : {kValue, kDelimiter}) {
      for (size_t row = 0; row < pairs.rows; ++row)
        result_bytes_ += text_at(pairs.columns[column], row).size();
    }
  }
  Batch pairs() const override { return pairs_.view(); }

  std::vector<SortKey> order_{SortKey{0}};
  BatchBuilder pairs_;
  size_t result_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Cells> make_strings(const State& state) { return std::make_unique<Strings>(state); }
std::unique_ptr<Cells> make_distinct(const State& state) { return std::make_unique<Distinct>(state); }

}  // namespace millrace::expr
