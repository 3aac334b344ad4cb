// DISTINCT over values that are kept as integers. Rows are mostly hashed, as for other types. What is merged
// or loaded stays sorted, so it takes a tenth of the memory, and is added and subtracted in order.
#include "base/finalized.h"
#include "column/batch_encoding.h"
#include "expr/group_table.h"
#include "expr/states/cells.h"
#include "expr/states/integer_bags.h"
#include "expr/value_hash.h"
#include "expr/value_shares.h"

namespace millrace::expr {
namespace {

// A batch has a limit, so a long list is saved as several, which 0.5.1 cannot read. Each but the last has
// this bit in its number of groups.
constexpr size_t kBatchPairs = size_t{1} << 24;
constexpr uint32_t kMoreFollow = uint32_t{1} << 31;
// More at once come from a scan for views. That has them sorted in the end anyway, to pack them.
constexpr size_t kHashedRowsMax = 8192;
// As many as a batch of their keys can have.
constexpr size_t kGroupsMax = size_t{1} << 27;

// Leaves out most pairs that came a little earlier, which costs a quarter of sorting them. It gives up if few
// of the first ones are such.
template <class Slot>
Batch without_near_repeats(const Batch& pairs) {
  constexpr int kBits = 12;
  constexpr size_t kTrialRows = 2048;
  const uint32_t* const groups = pairs.columns[0].as<uint32_t>().data();
  const Slot* const values = pairs.columns[1].as<Slot>().data();
  // The last row with each hash. Any row will do at first, since it is compared.
  std::array<uint32_t, 1 << kBits> last{};
  Rows kept(pairs.rows);
  size_t count = 1;
  const auto sift = [&, to = kept.data()](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      const uint64_t both = static_cast<uint64_t>(values[row]) + (uint64_t{groups[row]} << 40);
      const uint32_t earlier = std::exchange(last[both * 0x9e3779b97f4a7c15 >> (64 - kBits)], row);
      to[count] = row;
      count += ((values[earlier] ^ values[row]) | (groups[earlier] ^ groups[row])) != 0 ? 1 : 0;
    }
  };
  sift(1, kTrialRows);
  if (count > kTrialRows / 2) return pairs;
  sift(kTrialRows, pairs.rows);
  kept.resize(count);
  return pairs.take(kept);
}

// A value counts once for each merge that has brought it, so that a merge can be undone.
class DistinctIntegers final : public Cells {
 public:
  explicit DistinctIntegers(State state) : state_(std::move(state)) { state_.distinct = false; }

  size_t size() const override { return size_; }
  void grow(size_t groups) override { size_ = groups; }
  size_t memory_bytes() const override { return bags_.memory_bytes() + (rows_ ? rows_->memory_bytes() : 0); }
  void settle() override { bags_.settle(); }
  std::unique_ptr<Cells> copy() const override { return std::make_unique<DistinctIntegers>(*this); }

  void update(const Batch& inputs, RowSpan groups) override {
    const Column& values = inputs.columns[0];
    const Column ids{kInteger,
                     generate<uint32_t>(groups.size(), [groups](size_t row) { return groups[row]; })};
    Batch pairs{{ids, values}, groups.size()};
    if (!values.nulls.empty())
      pairs = pairs.take(
          rows_where(pairs.rows, [nulls = values.nulls.data()](size_t row) { return nulls[row] == 0; }));
    if (pairs.rows > kHashedRowsMax) {
      pairs = values.type.layout() == Layout::kInt64 ? without_near_repeats<int64_t>(pairs)
                                                     : without_near_repeats<int32_t>(pairs);
      return bags_.add(IntegerSets::of(pairs.columns[0].as<uint32_t>(), pairs.columns[1]), 1);
    }
    if (!rows_) rows_.emplace(std::vector{kInteger, type()});
    Rows places;
    rows_->assign_by_runs(pairs, places);
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    const auto& other = static_cast<const DistinctIntegers&>(from);
    if (mapping.count == 0 || (!other.rows_ && other.bags_.empty())) return;
    std::vector<uint8_t> is_taken(other.size_);
    Rows targets(other.size_);
    mapping.for_each([&](size_t to, size_t source) {
      is_taken[source] = 1;
      targets[source] = to;
    });
    IntegerSets theirs = other.sets(is_taken);
    for (IntegerSets::Set& set : theirs.sets) set.group = targets[set.group];
    // Without targets, no two groups become one, and sets that are in order are passed on without a copy.
    if (mapping.to == nullptr && mapping.from != nullptr)
      std::ranges::sort(theirs.sets, {}, &IntegerSets::Set::group);
    bags_.add(std::move(theirs), std::to_underlying(direction));
  }

  Column finish() const override {
    if (state_.kind == State::Kind::kCount && !bags_.empty()) {
      Buffer out;
      const std::span counts(out.extend<int64_t>(size_), size_);
      std::ranges::fill(counts, 0);
      rows_ ? with_rows(all_groups()).count(counts) : bags_.count(counts);
      return {kBigint, out.share()};
    }
    const Batch all = rows_ && bags_.empty() ? rows_->keys() : pairs();
    const auto cells = make_cells(state_);
    cells->grow(size_);
    if (all.rows == 0) return cells->finish();
    Batch inputs{{all.columns[1]}, all.rows};
    for (const Expr& constant : std::span(state_.inputs).subspan(1))
      inputs.columns.push_back(repeat(evaluate_constant(constant), all.rows));
    cells->update(inputs, all.columns[0].as<uint32_t>());
    return cells->finish();
  }

  // As other lists of values are. These are sorted, so the effort finds their runs and their gaps.
  void save(Buffer& out) const override {
    const Batch all = pairs();
    const size_t batch_pairs = has_layout_8() ? kBatchPairs : all.rows;
    for (size_t begin = 0, end = 0; begin < all.rows || begin == 0; begin = std::max<size_t>(end, 1)) {
      end = std::min(begin + batch_pairs, all.rows);
      encode(out, static_cast<uint32_t>(size_) | (end < all.rows ? kMoreFollow : 0));
      encode_batch(all.slice(begin, end), Effort::kThorough, out);
    }
  }

  void load(Reader& in) override {
    for (bool has_more = true; has_more;) {
      const auto head = decode<uint32_t>(in);
      has_more = (head & kMoreFollow) != 0;
      const size_t size = head & ~kMoreFollow;
      const Batch saved = Batch::decode(in);
      check_saved(size >= size_ && size <= kGroupsMax &&
                  std::ranges::equal(saved.columns, std::array{kInteger, type()}, {}, &Column::type));
      size_ = size;
      const RowSpan groups = saved.columns[0].as<uint32_t>();
      check_saved(groups.empty() || std::ranges::max(groups) < size_);
      bags_.add(IntegerSets::of(groups, saved.columns[1]), 1);
    }
  }

 private:
  Type type() const { return state_.inputs[0].type; }
  std::vector<uint8_t> all_groups() const { return std::vector<uint8_t>(size_, 1); }

  // The bags, with the hashed rows of the wanted groups too.
  IntegerBags with_rows(std::span<const uint8_t> wanted) const {
    Batch hashed = rows_->keys();
    if (std::ranges::count(wanted, 0) > 0) {
      hashed = hashed.take(
          rows_where(hashed.rows, [wanted = wanted.data(), groups = hashed.columns[0].as<uint32_t>().data()](
                                      size_t pair) { return wanted[groups[pair]] != 0; }));
    }
    IntegerBags all = bags_;
    all.add(IntegerSets::of(hashed.columns[0].as<uint32_t>(), hashed.columns[1]), 1);
    return all;
  }

  IntegerSets sets(std::span<const uint8_t> wanted) const {
    return rows_ ? with_rows(wanted).sets(wanted) : bags_.sets(wanted);
  }

  // Of a group and a value, in order.
  Batch pairs() const {
    const IntegerSets all = sets(all_groups());
    const size_t count = all.value_count();
    Buffer groups;
    Buffer values;
    uint32_t* group = groups.extend<uint32_t>(count);
    const auto fill = [&]<class Slot>(Slot* value) {
      for (const IntegerSets::Set& set : all.sets) {
        group = std::fill_n(group, set.end - set.begin, set.group);
        for (const int64_t wide : all.values_of(set)) *value++ = static_cast<Slot>(wide);
      }
    };
    type().layout() == Layout::kInt64 ? fill(values.extend<int64_t>(count))
                                      : fill(values.extend<int32_t>(count));
    return {{{kInteger, groups.share()}, {type(), values.share()}}, count};
  }

  State state_;  // Without DISTINCT.
  size_t size_ = 0;
  std::optional<GroupTable> rows_;  // The pairs of a group and a value that update() has seen.
  IntegerBags bags_;
};

}  // namespace

// Values of other types are saved alike, in one batch.
void share_saved_values(Reader& in, uint32_t first, uint32_t count, std::span<Buffer> shares) {
  for (bool has_more = true; has_more;) {
    const auto head = decode<uint32_t>(in);
    has_more = (head & kMoreFollow) != 0;
    const Batch pairs = Batch::decode(in);
    check_saved(pairs.columns.size() == 2);
    std::vector<uint64_t> hashes(pairs.rows);
    mix_value_hashes(pairs.columns[1], hashes);
    std::vector<Rows> rows(shares.size());
    for (uint32_t row = 0; row < pairs.rows; ++row) {
      if (const size_t share = (hashes[row] & (count - 1)) - first; share < rows.size())
        rows[share].push_back(row);
    }
    for (size_t share = 0; share < shares.size(); ++share) {
      encode(shares[share], head);
      encode_batch(pairs.take(rows[share]), Effort::kThorough, shares[share]);
    }
  }
}

std::unique_ptr<Cells> make_distinct_integers(const State& state) {
  return std::make_unique<DistinctIntegers>(state);
}

}  // namespace millrace::expr
