// Values are kept as the keys of extremes.cpp, so the best is the least.
#include "expr/runners_up.h"

#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

// If one row in a hundred is taken out, one cell in a million loses all three.
constexpr size_t kPlaces = 3;
constexpr int64_t kWorst = INT64_MAX;

// It has the count of every key up to its bound. The places in use come first, and the others hold the bound.
struct Podium {
  int64_t bound() const { return keys.back(); }
  bool is_in_use(size_t place) const { return place < kPlaces && counts[place] != 0; }
  bool is_blank(size_t place) const { return counts[place] == 0 && keys[place] == kWorst; }

  // Whether nothing has been taken out of it, so that it simply has the best keys. Nearly all are so.
  bool is_plain() const {
    bool holds = true;
    for (size_t place = 0; place < kPlaces; ++place)
      holds &= static_cast<int>(counts[place] >= 0) &
               static_cast<int>((counts[place] == 0) == (keys[place] == kWorst));
    return holds;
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

  [[gnu::always_inline]] void add(int64_t key) {
    key != kWorst&& is_plain() ? insert(key, 1) : add({{key, kWorst, kWorst}, {1}}, 1);
  }

  void add(const Podium& other, int64_t sign) {
    if (other.keys[0] > bound() || other.is_blank(0)) return;
    if (is_blank(0)) {
      *this = other;
      for (int64_t& count : counts) count *= sign;
      return;
    }
    if (sign > 0 && is_plain() && other.is_plain()) {
      for (size_t place = 0; place < kPlaces; ++place) insert(other.keys[place], other.counts[place]);
      return;
    }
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
    // The first step has no branch on a cell, so its misses of the cache overlap.
    with_null_test(nulls, [&](auto is_null) {
      vectorized(
          [=, inversion = inversion_, slot = slots.data(), count = slots.size(), group = groups.data()] {
            for (size_t first = 0; first < count; first += kMaskRows) {
              uint64_t contenders = mask_where(first, count, [=](size_t row) {
                const bool is_good = to_key(slot[row], inversion) <= cells[group[row]].bound();
                return is_null(row) ? false : is_good;
              });
              for (; contenders != 0; contenders &= contenders - 1) {
                const size_t row = first + std::countr_zero(contenders);
                cells[group[row]].add(to_key(slot[row], inversion));
              }
            }
          });
    });
  }

  // An extreme says nothing of the values behind it, so it is a bound. Its count may be too low, which can
  // only make the cell finish as NULL.
  void add_totals(const Column& extremes, RowSpan groups) override {
    for_each_value(extremes, [&, slots = extremes.as<Slot>()](size_t row) {
      const int64_t key = to_key(slots[row]);
      cells_[groups[row]].add({{key, key, key}, {1}}, 1);
    });
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    const std::vector<Podium>& others = static_cast<const RunnersUp&>(from).cells_;
    mapping.for_each([&](size_t to, size_t source) {
      // As when cells are taken out of a pane.
      const bool copies = direction == Direction::kAdd && cells_[to].is_blank(0);
      copies ? void(cells_[to] = others[source])
             : cells_[to].add(others[source], std::to_underlying(direction));
    });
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
    cells_.reserve(cell_count);
    const char* const nulls = null_flags(saved);
    for (size_t cell = 0; cell < cell_count; ++cell) {
      Podium podium;
      for (size_t place = 0, i = (groups ? (*groups)[cell] : cell) * kPlaces; place < kPlaces; ++place, ++i) {
        podium.keys[place] = nulls != nullptr && nulls[i] != 0 ? kWorst : to_key(slots[i]);
        podium.counts[place] = counts.as<int64_t>()[i];
      }
      cells_.push_back(podium);
    }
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
