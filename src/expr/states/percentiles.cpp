#include "expr/percentiles.h"

#include <numeric>

#include "base/finalized.h"
#include "column/kernels.h"
#include "expr/group_table.h"
#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

// Values are counted, instead of listed, once there are this many, and for as long as each then stands for
// several.
constexpr size_t kListedMax = 1 << 15;
constexpr size_t kRepeatsMin = 4;

std::vector<double> fractions_of(const State& state) {
  if (is_mode(state)) return {0};
  if (has_many_fractions(state)) {
    const std::string& bytes = state.inputs[1].value.value();
    std::vector<double> fractions(bytes.size() / sizeof(double));
    std::memcpy(fractions.data(), bytes.data(), fractions.size() * sizeof(double));
    return fractions;
  }
  // Views are compiled on the loop.
  const std::optional<Expr> constant =
      within_units(size_t{1} << 20, [&] { return evaluate_constant(state.inputs[1]); });
  if (!constant) throw Error(sqlstate::kLimitExceeded, "a percentile's fraction takes too long to compute");
  if (constant->is_null()) return {};
  return {checked_fraction(constant->as<double>())};
}

// The places, from zero, of the two values that a result lies between.
struct Position {
  Position(bool interpolates, double fraction, int64_t count) {
    const auto values = static_cast<double>(count);
    const double exact =
        interpolates ? fraction * (values - 1) : std::max(std::ceil(fraction * values), 1.0) - 1;
    below = static_cast<int64_t>(exact);
    above = static_cast<int64_t>(std::ceil(exact));
    part = exact - std::floor(exact);
  }

  double between(double low, double high) const { return part == 0 ? low + 0.0 : low + part * (high - low); }

  int64_t below;
  int64_t above;
  double part;
};

// A type with the same layout, whose values are equal only if they are written alike.
Type exact_twin(Type type) {
  if (type.layout() == Layout::kString) return kText;
  return is_float(type) ? kBigint : type == kInterval ? Type{TypeId::kUuid} : type;
}

Batch with_value_type(Batch pairs, Type type) {
  pairs.columns[1].type = type;
  return pairs;
}

Batch with_counts_of_one(Batch pairs) {
  if (pairs.columns.size() == 2)
    pairs.columns.push_back({kBigint, generate<int64_t>(pairs.rows, [](size_t) { return 1; })});
  return pairs;
}

RowSpan group_ids(const Batch& pairs) { return pairs.columns[0].as<uint32_t>(); }

// Keeps pairs of a group and a value: in a list, or in a table with their counts.
class Percentiles final : public Cells {
 public:
  explicit Percentiles(const State& state)
      : state_(state),
        fractions_(fractions_of(state)),
        types_{kInteger, state.inputs[0].type},
        listed_(types_) {}

  size_t size() const override { return size_; }
  void grow(size_t groups) override { size_ = groups; }
  size_t memory_bytes() const override {
    return listed_.memory_bytes() + (table_ ? table_->memory_bytes() : 0) +
           counts_.capacity() * sizeof(int64_t);
  }

  void update(const Batch& inputs, RowSpan groups) override {
    const Column& values = inputs.columns[0];
    const Batch pairs{
        {{kInteger, generate<uint32_t>(groups.size(), [groups](size_t row) { return groups[row]; })}, values},
        groups.size()};
    if (values.nulls.empty()) return add(pairs);
    add(pairs.take(
        rows_where(pairs.rows, [nulls = values.nulls.data()](size_t row) { return nulls[row] == 0; })));
  }

  void merge(const Cells& from, const Mapping& mapping, Direction) override {
    const auto& other = static_cast<const Percentiles&>(from);
    if (mapping.count == 0) return;
    may_count_ &= other.may_count_;
    Rows targets(other.size_, GroupTable::kNoGroup);
    mapping.for_each([&](size_t to, size_t source) { targets[source] = static_cast<uint32_t>(to); });
    for (Batch pairs : {other.listed_.view(), other.counted()}) {
      if (pairs.rows == 0) continue;
      pairs.columns[0].values = generate<uint32_t>(
          pairs.rows,
          [targets = targets.data(), ids = group_ids(pairs)](size_t row) { return targets[ids[row]]; });
      const auto is_kept = [ids = group_ids(pairs)](size_t row) { return ids[row] != GroupTable::kNoGroup; };
      add(mapping.count == other.size_ ? pairs : pairs.take(rows_where(pairs.rows, is_kept)));
    }
  }

  // The counts are a third column, if there are any.
  void save(Buffer& out) const override {
    encode(out, static_cast<uint32_t>(size_));
    all().encode(out);
  }

  void load(Reader& in) override {
    size_ = decode<uint32_t>(in);
    const Batch saved = Batch::decode(in);
    const std::vector<Type> types = types_of(saved);
    const bool has_counts = types == std::vector{types_[0], types_[1], kBigint};
    check_saved(has_counts ? std::ranges::all_of(saved.columns[2].as<int64_t>(),
                                                 [](int64_t count) { return count > 0; })
                           : types == types_);
    check_saved(std::ranges::all_of(group_ids(saved), [&](uint32_t group) { return group < size_; }));
    has_counts ? count(saved) : listed_.append(saved);
    may_count_ = listed_.size() < kListedMax;
  }

  Column finish() const override {
    const Batch pairs = all();
    if (!table_ && !fractions_.empty() && !is_mode(state_) && !has_many_fractions(state_) && pairs.rows > 0) {
      if (types_[1].layout() == Layout::kInt32) return select<int32_t>(pairs);
      if (types_[1].layout() == Layout::kInt64) return select<int64_t>(pairs);
      if (types_[1].layout() == Layout::kDouble) return select<double>(pairs);
    }
    const Batch sorted = with_counts_of_one(
        pairs.take(sorted_rows(pairs, std::array{SortKey{0}, SortKey{1, is_descending(state_)}})));
    std::vector<int64_t> counts(size_);
    add_counts(sorted, counts);
    PercentilePicker picker(state_, std::move(counts));
    picker.add(sorted);
    return picker.finish();
  }

 private:
  void add(const Batch& pairs) {
    if (pairs.columns.size() > 2) return count(pairs);
    if (table_ && may_count_) {
      count(pairs);
    } else {
      listed_.append(pairs);
      // The previous release could not read the counts.
      if (!may_count_ || listed_.size() < kListedMax || !has_layout_8()) return;
      count(std::exchange(listed_, BatchBuilder(types_)).view());
    }
    if (table_->size() <= kListedMax + total_ / kRepeatsMin && table_->size() < total_ - total_ / 8) return;
    may_count_ = false;
    Rows repeated;
    for (uint32_t pair = 0; pair < counts_.size(); ++pair)
      repeated.insert(repeated.end(), counts_[pair], pair);
    listed_.append(counted(), repeated);
    table_.reset();
    counts_ = {};
    total_ = 0;
  }

  void count(const Batch& pairs) {
    if (!table_) table_.emplace(std::vector{kInteger, exact_twin(types_[1])});
    Rows places;
    table_->assign(with_value_type({{pairs.columns[0], pairs.columns[1]}, pairs.rows}, exact_twin(types_[1])),
                   places);
    counts_.resize(table_->size());
    if (pairs.columns.size() == 2) {
      for (const uint32_t place : places) ++counts_[place];
      total_ += pairs.rows;
      return;
    }
    for (size_t row = 0; const int64_t count : pairs.columns[2].as<int64_t>()) {
      counts_[places[row++]] += count;
      total_ += count;
    }
  }

  Batch counted() const {
    if (!table_) return {};
    Batch pairs = with_value_type(table_->keys(), types_[1]);
    pairs.columns.push_back(
        {kBigint, generate<int64_t>(pairs.rows, [at = counts_.data()](size_t row) { return at[row]; })});
    return pairs;
  }

  Batch all() const {
    if (!table_ || listed_.size() == 0) return table_ ? counted() : listed_.view();
    BatchBuilder both(std::array{types_[0], types_[1], kBigint});
    both.append(counted());
    both.append(with_counts_of_one(listed_.view()));
    return both.view();
  }

  // Brings each group's values together, and orders only as much of them as it must.
  template <class T>
  Column select(const Batch& pairs) const {
    constexpr bool kIsFloat = std::is_same_v<T, double>;
    using Key = std::conditional_t<kIsFloat, int64_t, T>;
    const Key flip = is_descending(state_) ? -1 : 0;
    std::vector<size_t> ends(size_ + 1);
    for (const uint32_t group : group_ids(pairs)) ++ends[group + 1];
    std::partial_sum(ends.begin(), ends.end(), ends.begin());
    std::vector<Key> keys(pairs.rows);
    const T* value = pairs.columns[1].as<T>().data();
    for (const uint32_t group : group_ids(pairs)) {
      if constexpr (kIsFloat) {
        keys[ends[group]++] = ordered_bits(*value++) ^ flip;
      } else {
        keys[ends[group]++] = *value++ ^ flip;
      }
    }
    const bool interpolates = state_.kind == State::Kind::kPercentileCont;
    ColumnBuilder results(types_[1]);
    for (size_t group = 0, begin = 0; group < size_; begin = ends[group++]) {
      const std::span<Key> own = std::span(keys).subspan(begin, ends[group] - begin);
      if (own.empty()) {
        results.add_null();
        continue;
      }
      note_work(16 * own.size());
      const Position position(interpolates, fractions_[0], std::ssize(own));
      const Key below = nth_least(own, position.below);
      if constexpr (kIsFloat) {
        const auto value_of = [flip](Key key) { return std::bit_cast<double>(ordered_bits(key ^ flip)); };
        if (interpolates) {
          results.add(
              position.between(value_of(below), value_of(std::ranges::min(own.subspan(position.above)))));
        } else {
          results.add(value_of(below) == 0 && std::ranges::count(own, ordered_bits(-0.0) ^ flip) > 0
                          ? -0.0
                          : value_of(below));
        }
      } else {
        results.add<T>(below ^ flip);
      }
    }
    return results.view();
  }

  // As std::nth_element, but without the branches that random values mispredict.
  template <class Key>
  static Key nth_least(std::span<Key> keys, size_t place) {
    for (int rounds = 64; keys.size() > 8 && rounds > 0; --rounds) {
      const auto [a, b, c] = std::tuple(keys.front(), keys[keys.size() / 2], keys.back());
      const Key pivot = std::clamp(c, std::min(a, b), std::max(a, b));
      const auto move_to_front = [&keys](auto test) {
        size_t moved = 0;
        for (Key& key : keys) {
          const Key value = std::exchange(key, keys[moved]);
          keys[moved] = value;
          moved += test(value) ? 1 : 0;
        }
        return moved;
      };
      size_t front = move_to_front([pivot](Key key) { return key < pivot; });
      if (front == 0) {
        front = move_to_front([pivot](Key key) { return key == pivot; });
        if (place < front) return pivot;
      }
      keys = place < front ? keys.first(front) : keys.subspan(front);
      if (place >= front) place -= front;
    }
    std::ranges::nth_element(keys, keys.begin() + place);
    return keys[place];
  }

  State state_;
  std::vector<double> fractions_;
  std::vector<Type> types_;
  size_t size_ = 0;
  BatchBuilder listed_;
  bool may_count_ = true;
  std::optional<GroupTable> table_;
  std::vector<int64_t> counts_;
  size_t total_ = 0;  // Of those.
};

}  // namespace

std::unique_ptr<Cells> make_percentiles(const State& state) { return std::make_unique<Percentiles>(state); }

Batch take_counted_values(Accumulator& percentiles) {
  Buffer saved;
  percentiles.save(saved);
  percentiles.clear();
  Reader in(saved.share());
  percentiles.grow(decode<uint32_t>(in));
  return with_counts_of_one(Batch::decode(in));
}

void add_counts(const Batch& values, std::span<int64_t> counts) {
  for (size_t row = 0; const int64_t count : values.columns[2].as<int64_t>())
    counts[group_ids(values)[row++]] += count;
}

PercentilePicker::PercentilePicker(const State& state, std::vector<int64_t> counts)
    : is_mode_(is_mode(state)),
      interpolates_(state.kind == State::Kind::kPercentileCont),
      has_many_(has_many_fractions(state)),
      fractions_(fractions_of(state)),
      counts_(std::move(counts)),
      results_(state.type()) {}

void PercentilePicker::add(const Batch& sorted) {
  if (fractions_.empty() || sorted.rows == 0) return;
  note_work(16 * sorted.rows);
  const Column& values = sorted.columns[1];
  const RowSpan groups = group_ids(sorted);
  const auto counts = sorted.columns[2].as<int64_t>();
  for (size_t row = 0; row < sorted.rows; ++row) {
    const bool is_same = group_ == groups[row] &&
                         compare_values(values, row, row == 0 ? value_ : values, row == 0 ? 0 : row - 1) == 0;
    if (!is_same) end_value();
    if (group_ != groups[row]) start_group(groups[row]);
    if (!is_same || bytes_of(values, row) > bytes_of(*value_column_, value_row_)) {
      value_column_ = &values;
      value_row_ = row;
    }
    repeats_ += counts[row];
  }
  value_ = value_column_->slice(value_row_, value_row_ + 1);
  value_column_ = &value_;
  value_row_ = 0;
}

Column PercentilePicker::finish() {
  end_value();
  start_group(counts_.size());
  return results_.view();
}

void PercentilePicker::start_group(size_t group) {
  if (!picked_.empty()) end_group();
  results_.add_nulls(group - results_.size());
  group_ = group;
  seen_ = picked_repeats_ = 0;
}

// Many results are kept as where each begins and the last ends, and then their bytes.
void PercentilePicker::end_group() {
  if (has_many_) {
    Buffer all;
    auto end = static_cast<uint32_t>((picked_.size() + 1) * sizeof(uint32_t));
    all.put(end);
    for (const Column& result : picked_) all.put(end += bytes_of(result, 0)->size());
    for (const Column& result : picked_) all.append(*bytes_of(result, 0));
    note_work(all.size());
    results_.add_string(all.view());
  } else {
    results_.append(picked_[0], 0, 1);
  }
  picked_.clear();
  settled_ = 0;
}

Column percentile_of(const Column& finished, size_t place, Type type) {
  Buffer slots;
  StringsWriter strings(finished.size());
  const bool is_string = type.layout() == Layout::kString;
  const std::string zero(is_string ? 0 : type.width(), '\0');
  for (size_t row = 0; row < finished.size(); ++row) {
    std::string_view result = zero;
    if (const std::optional<std::string_view> all = bytes_of(finished, row)) {
      std::array<uint32_t, 2> edges{};
      all->copy(reinterpret_cast<char*>(edges.data()), sizeof edges, place * sizeof(uint32_t));
      result = all->substr(edges[0], edges[1] - edges[0]);
    }
    is_string ? strings.add(result) : slots.append(result);
  }
  return is_string ? strings.finish(type, finished.nulls) : Column{type, slots.share(), finished.nulls};
}

void PercentilePicker::end_value() {
  if (repeats_ == 0) return;
  seen_ += repeats_;
  const auto value = [this] { return value_column_->slice(value_row_, value_row_ + 1); };
  if (is_mode_) {
    if (repeats_ > picked_repeats_) picked_ = {value()};
    picked_repeats_ = std::max(picked_repeats_, repeats_);
  } else {
    for (size_t next = settled_; next < fractions_.size(); ++next) {
      const Position position(interpolates_, fractions_[next], counts_[*group_]);
      if (position.below >= seen_) break;
      // Each of many would keep the batch that it came in.
      if (next == picked_.size()) picked_.push_back(has_many_ ? repeat(constant(value())) : value());
      if (position.above >= seen_) continue;
      settled_ = next + 1;
      if (!interpolates_) continue;
      picked_[next] =
          repeat(constant(kDouble, position.between(picked_[next].as<double>()[0], value().as<double>()[0])));
    }
  }
  repeats_ = 0;
}

}  // namespace millrace::expr
