// Values are kept as the keys of extremes.cpp, so the best is the least.
#include "expr/runners_up.h"

#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

// If one row in a hundred is taken out, one cell in a million loses all three.
constexpr size_t kPlaces = 3;
constexpr int64_t kWorst = INT64_MAX;
constexpr size_t kPrefetchedCells = 16;

// It has the count of every key up to its bound. The places in use come first, and the others hold the bound.
struct Podium {
  int64_t bound() const { return keys.back(); }
  bool is_in_use(size_t place) const { return place < kPlaces && counts[place] != 0; }
  bool is_blank(size_t place) const { return counts[place] == 0 && keys[place] == kWorst; }

  // Whether nothing has been taken out of it, so that it simply has the best keys. Nearly all are so.
  bool is_plain() const {
    bool holds = true;
    for (size_t place = 0; place < kPlaces; ++place) holds &= is_plain(keys[place], counts[place]);
    return holds;
  }
  static bool is_plain(int64_t key, int64_t count) {
    return (static_cast<int>(count >= 0) & static_cast<int>((count == 0) == (key == kWorst))) != 0;
  }

  // Only if it is plain. Which place a key takes cannot be foreseen, so there is no branch.
  [[gnu::always_inline]] void insert(int64_t key, int64_t count) {
    const auto mask = [](bool holds) { return -static_cast<int64_t>(holds); };
    int64_t is_tied = 0;
#pragma unroll
    for (size_t place = 0; place < kPlaces; ++place) {
      counts[place] += count & mask(keys[place] == key);
      is_tied |= mask(keys[place] == key);
    }
    key ^= (key ^ kWorst) & is_tied;
#pragma unroll
    for (size_t place = 0; place < kPlaces; ++place) {
      const auto [held_key, held_count] = std::pair(keys[place], counts[place]);
      const bool wins = key < held_key;
      keys[place] = __builtin_unpredictable(wins) ? key : held_key;
      counts[place] = __builtin_unpredictable(wins) ? count : held_count;
      key = __builtin_unpredictable(wins) ? held_key : key;
      count = __builtin_unpredictable(wins) ? held_count : count;
    }
  }

  // Only if both are plain. Most cells of a delta have one key.
  [[gnu::always_inline]] void insert(const Podium& other) {
    insert(other.keys[0], other.counts[0]);
    if (other.keys[1] > bound() || other.counts[1] == 0) return;
    for (size_t place = 1; place < kPlaces; ++place) insert(other.keys[place], other.counts[place]);
  }

  void add(const Podium& other, int64_t sign) {
    if (other.keys[0] > bound() || other.is_blank(0)) return;
    if (is_blank(0)) {
      *this = other;
      for (int64_t& count : counts) count *= sign;
      return;
    }
    if (sign > 0 && is_plain() && other.is_plain()) return insert(other);
    const int64_t limit = std::min(bound(), other.bound());
    Podium sum;
    size_t used = 0;
    for (size_t own = 0, theirs = 0; used < kPlaces && (is_in_use(own) || other.is_in_use(theirs));) {
      const int64_t key = std::min(is_in_use(own) ? keys[own] : kWorst,
                                   other.is_in_use(theirs) ? other.keys[theirs] : kWorst);
      if (key > limit) break;
      int64_t count = 0;
      if (is_in_use(own) && keys[own] == key) count += counts[own++];
      if (other.is_in_use(theirs) && other.keys[theirs] == key) count += sign * other.counts[theirs++];
      if (count == 0) continue;
      sum.keys[used] = key;
      sum.counts[used++] = count;
    }
    // The limit may be the value of a row that has been erased, so a tighter bound is kept if there is one.
    const int64_t new_bound = limit == kWorst || used == 0 ? limit : sum.keys[used - 1];
    for (; used < kPlaces; ++used) sum.keys[used] = new_bound;
    *this = sum;
  }

  std::array<int64_t, kPlaces> keys{kWorst, kWorst, kWorst};
  std::array<int64_t, kPlaces> counts{};
};

template <class Slot>
class RunnersUp final : public Cells {
 public:
  explicit RunnersUp(const State& state)
      : type_(state.type()), inversion_(state.kind == State::Kind::kMax ? -1 : 0) {}

  size_t size() const override { return cells_.size(); }
  void grow(size_t groups) override { cells_.resize(groups); }
  size_t memory_bytes() const override { return cells_.capacity() * sizeof(Podium); }

  void save(Buffer& out) const override {
    values(kPlaces, [](const Podium& cell, size_t place) { return cell.is_blank(place); }).encode(out);
    const auto count = [this](size_t i) { return cells_[i / kPlaces].counts[i % kPlaces]; };
    Column{kBigint, generate<int64_t>(size() * kPlaces, count)}.encode(out);
  }

  void load(Reader& in) override { load_selected(in, {}); }
  bool load_some(Reader& in, RowSpan groups) override {
    load_selected(in, groups);
    return true;
  }

  void update(const Batch& inputs, RowSpan groups) override {
    const auto slots = inputs.columns[0].as<Slot>();
    const char* const nulls = null_flags(inputs.columns[0]);
    Podium* const cells = cells_.data();
    std::array<int64_t, kMaskRows> keys;
    std::array<int64_t, kMaskRows> bounds;
    for (size_t first = 0; first < slots.size(); first += kMaskRows) {
      const size_t count = std::min(kMaskRows, slots.size() - first);
      const uint32_t* const group = groups.data() + first;
      // A loop that only loads has many misses of the cache under way at once. A vector's gather has fewer.
#pragma clang loop vectorize(disable) unroll_count(8)
      for (size_t i = 0; i < count; ++i) bounds[i] = cells[group[i]].bound();
      uint64_t contenders = with_null_test(nulls, [&](auto is_null) {
        return vectorized([=, inversion = inversion_, slot = slots.data() + first, key = keys.data(),
                           bound = bounds.data()] {
          for (size_t i = 0; i < count; ++i) key[i] = to_key(slot[i], inversion);
          return mask_where(0, count,
                            [=](size_t i) { return is_null(first + i) ? false : key[i] <= bound[i]; });
        });
      });
      for (; contenders != 0; contenders &= contenders - 1) {
        const size_t i = std::countr_zero(contenders);
        Podium& cell = cells[group[i]];
        are_plain_ &= keys[i] != kWorst;
        are_plain_ ? cell.insert(keys[i], 1) : cell.add({{keys[i], kWorst, kWorst}, {1}}, 1);
      }
    }
  }

  // An extreme says nothing of the values behind it, so it is a bound. Its count may be too low, which can
  // only make the cell finish as NULL.
  void add_totals(const Column& extremes, RowSpan groups) override {
    are_plain_ = false;
    for_each_value(extremes, [&, slots = extremes.as<Slot>()](size_t row) {
      const int64_t key = to_key(slots[row]);
      cells_[groups[row]].add({{key, key, key}, {1}}, 1);
    });
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    const auto& other = static_cast<const RunnersUp&>(from);
    are_plain_ &= other.are_plain_ && direction == Direction::kAdd;
    Podium* const cells = cells_.data();
    const Podium* const others = other.cells_.data();
    for (size_t first = 0; first < mapping.count; first += kPrefetchedCells) {
      const size_t end = std::min(mapping.count, first + kPrefetchedCells);
      const auto target = [&](size_t i) -> Podium& { return cells[mapping.to ? mapping.to[i] : i]; };
      const auto source = [&](size_t i) -> const Podium& {
        return others[mapping.from ? mapping.from[i] : i];
      };
      // The branches below are often mispredicted, so their misses of the cache would follow one another.
      for (size_t i = end; i < std::min(mapping.count, end + kPrefetchedCells); ++i) {
        prefetch_ends(target(i));
        prefetch_ends(source(i));
      }
      for (size_t i = first; i < end; ++i) {
        Podium& cell = target(i);
        if (direction == Direction::kAdd && cell.is_blank(0)) {
          cell = source(i);  // As when cells are taken out of a pane.
        } else {
          are_plain_ ? cell.insert(source(i)) : cell.add(source(i), std::to_underlying(direction));
        }
      }
    }
  }

  // No result depends on it, so it gives no reason to keep a cell.
  void flag_changes(const Cells& /*from*/, const Mapping& /*mapping*/, uint8_t* /*flags*/) const override {}

  Column finish() const override {
    return values(1, [](const Podium& cell, size_t place) { return cell.counts[place] <= 0; });
  }

 private:
  void load_selected(Reader& in, Selection groups) {
    const Column saved = Column::decode(in);
    const Column counts = Column::decode(in);
    check_saved(saved.type == type_ && counts.type == kBigint && saved.size() == counts.size() &&
                saved.size() % kPlaces == 0);
    const auto slots = saved.as<Slot>();
    const size_t cell_count = groups ? groups->size() : slots.size() / kPlaces;
    cells_.resize(cell_count);
    with_null_test(null_flags(saved), [&](auto is_null) {
      const int64_t* const all_counts = counts.as<int64_t>().data();
      const int64_t inversion = inversion_;
      bool are_plain = true;
      for (size_t cell = 0; Podium& podium : cells_) {
        const size_t first = (groups ? (*groups)[cell] : cell) * kPlaces;
#pragma unroll
        for (size_t place = 0; place < kPlaces; ++place) {
          const int64_t value = to_key(slots[first + place], inversion);
          const int64_t key = __builtin_unpredictable(is_null(first + place)) ? kWorst : value;
          const int64_t count = all_counts[first + place];
          podium.keys[place] = key;
          podium.counts[place] = count;
          are_plain &= Podium::is_plain(key, count);
        }
        ++cell;
      }
      are_plain_ = are_plain;
    });
  }

  static void prefetch_ends(const Podium& cell) {
    __builtin_prefetch(&cell.keys.front());
    __builtin_prefetch(&cell.counts.back());
  }

  [[gnu::always_inline]] static int64_t to_key(Slot value, int64_t inversion) {
    if constexpr (std::is_same_v<Slot, double>) return ordered_bits(value) ^ inversion;
    return static_cast<int64_t>(value) ^ inversion;
  }
  int64_t to_key(Slot value) const { return to_key(value, inversion_); }

  Slot from_key(int64_t key) const {
    if constexpr (std::is_same_v<Slot, double>) return std::bit_cast<double>(ordered_bits(key ^ inversion_));
    return static_cast<Slot>(key ^ inversion_);
  }

  // The first `places` of each cell.
  template <class IsNull>
  Column values(size_t places, IsNull is_null) const {
    Buffer slots;
    Buffer nulls;
    Slot* slot = slots.extend<Slot>(size() * places);
    char* flag = nulls.extend(size() * places);
    for (const Podium& cell : cells_) {
      for (size_t place = 0; place < places; ++place) {
        *slot++ = from_key(cell.keys[place]);
        *flag++ = is_null(cell, place) ? 1 : 0;
      }
    }
    const Column all{type_, slots.share()};
    return nulls.view().contains('\1') ? with_nulls(all, nulls.share()) : all;
  }

  Type type_;
  int64_t inversion_;
  std::vector<Podium> cells_;
  bool are_plain_ = true;  // If so, no cell need be asked.
};

bool is_extreme(const State& state) {
  return !state.distinct && (state.kind == State::Kind::kMin || state.kind == State::Kind::kMax);
}

}  // namespace

// It differs from its extreme by a second, constant input.
std::optional<State> runners_up_of(const State& extreme) {
  if (!is_extreme(extreme) || is_runners_up(extreme) || extreme.type() == kInterval) return {};
  const Layout layout = extreme.type().layout();
  if (layout != Layout::kInt32 && layout != Layout::kInt64 && layout != Layout::kDouble) return {};
  State state = extreme;
  state.inputs.push_back(boolean(true));
  return state;
}

bool is_runners_up(const State& state) {
  return is_extreme(state) && state.inputs.size() == 2 && state.type().layout() != Layout::kString;
}

std::unique_ptr<Cells> make_runners_up(const State& state) {
  if (state.type().layout() == Layout::kDouble) return std::make_unique<RunnersUp<double>>(state);
  if (state.type().layout() == Layout::kInt32) return std::make_unique<RunnersUp<int32_t>>(state);
  return std::make_unique<RunnersUp<int64_t>>(state);
}

}  // namespace millrace::expr
