// Minimum and maximum of values that fit a slot. Each is kept as an integer key that orders as the value
// does, inverted for a maximum, so that one loop serves both.
#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

template <class Slot>
class Extremes final : public Cells {
  using Key = std::conditional_t<std::is_same_v<Slot, Int128>, Int128, int64_t>;

  // What a group without values holds.
  static constexpr Key kNone = std::numeric_limits<Key>::max();

 public:
  Extremes(Type type, bool greatest) : type_(type), inversion_(greatest ? -1 : 0) {}

  size_t size() const override { return keys_.size(); }
  void grow(size_t groups) override {
    keys_.resize(groups, kNone);
    if (!saw_none_.empty()) saw_none_.resize(groups);
  }
  size_t memory_bytes() const override { return keys_.capacity() * sizeof(Key) + saw_none_.capacity(); }

  void save(Buffer& out) const override { finish().encode(out); }
  void load(Reader& in) override { take_saved(Column::decode(in)); }
  bool load_some(Reader& in, RowSpan groups) override {
    take_saved(Column::decode(in).take(groups));
    return true;
  }

  bool forget(RowSpan groups) override {
    for (const uint32_t group : groups) {
      keys_[group] = kNone;
      if (!saw_none_.empty()) saw_none_[group] = 0;
    }
    return true;
  }

  void update(const Batch& inputs, RowSpan groups) override {
    const Column& column = inputs.columns[0];
    const Bytes offered = keys_of(column);
    const auto offers = offered.as<Key>();
    Key* const keys = keys_.data();
    for (size_t row = 0; row < offers.size(); ++row)
      keys[groups[row]] = lesser(keys[groups[row]], offers[row]);
    if (has_value_like_none(column)) note_values_like_none(column, groups);
  }

  void update_runs(const Batch& inputs, const Runs& groups) override {
    const Column& column = inputs.columns[0];
    if (has_value_like_none(column)) return Cells::update_runs(inputs, groups);
    with_null_test(null_flags(column), [&](auto is_null) {
      vectorized(
          [&groups, is_null, values = column.as<Slot>().data(), keys = keys_.data(), inversion = inversion_] {
            groups.for_each([=](uint32_t group, size_t begin, size_t end) {
              Key least = keys[group];
              for (size_t row = begin; row < end; ++row) {
                const Key key = to_key(values[row]) ^ inversion;
                least = lesser(least, is_null(row) ? Key{kNone} : key);
              }
              keys[group] = least;
            });
          });
    });
  }

  void merge(const Cells& from, const Mapping& mapping, Direction) override {
    const auto& other = static_cast<const Extremes&>(from);
    vectorized([mapping, keys = keys_.data(), others = other.keys_.data()] {
      mapping.for_each_in_runs(
          [=](size_t to, size_t source) { keys[to] = lesser(keys[to], others[source]); });
    });
    if (other.saw_none_.empty()) return;
    saw_none_.resize(size());
    mapping.for_each([&](size_t to, size_t source) { saw_none_[to] |= other.saw_none_[source]; });
  }

  void flag_changes(const Cells& from, const Mapping& mapping, uint8_t* flags) const override {
    const auto& other = static_cast<const Extremes&>(from);
    mapping.for_each([&](size_t to, size_t source) {
      *flags++ |= other.keys_[source] < keys_[to] || (!has_value(to) && other.has_value(source)) ? 1 : 0;
    });
  }

  void add_blocks(const Blocks& blocks) override {
    blocks.for_each([keys = keys_.data(), is_max = inversion_ != 0](size_t group, const Block& block) {
      keys[group] = lesser<Key>(keys[group], is_max ? block.inverted_greatest : block.least);
    });
  }

  Column finish() const override {
    const Key* const keys = keys_.data();
    const char* const saw = saw_none_.empty() ? nullptr : saw_none_.data();
    const Column values{type_, generate<Slot>(size(), [keys, inversion = inversion_](size_t group) {
                          return from_key(keys[group] ^ inversion);
                        })};
    const Bytes nulls = with_null_test(saw, [&](auto saw_none) {
      return generate<uint8_t>(size(),
                               [=](size_t group) { return !saw_none(group) && keys[group] == kNone; });
    });
    return nulls.view().contains('\1') ? with_nulls(values, nulls) : values;
  }

 private:
  static Key to_key(Slot value) {
    if constexpr (std::is_same_v<Slot, double>) return ordered_bits(value);
    return static_cast<Key>(value);
  }
  static Slot from_key(Key key) {
    if constexpr (std::is_same_v<Slot, double>) return std::bit_cast<double>(ordered_bits(key));
    return static_cast<Slot>(key);
  }

  Bytes keys_of(const Column& column) const {
    return with_null_test(null_flags(column), [&](auto is_null) {
      return generate<Key>(column.size(),
                           [=, values = column.as<Slot>().data(), inversion = inversion_](size_t row) {
                             const Key key = to_key(values[row]) ^ inversion;
                             return is_null(row) ? Key{kNone} : key;
                           });
    });
  }

  void take_saved(const Column& saved) {
    check_saved(saved.type == type_);
    const Bytes keys = keys_of(saved);
    keys_.assign(keys.as<Key>().begin(), keys.as<Key>().end());
    if (has_value_like_none(saved)) note_values_like_none(saved, all_rows(size()));
  }

  bool has_value(size_t group) const {
    return keys_[group] != kNone || (!saw_none_.empty() && saw_none_[group] != 0);
  }

  bool has_value_like_none(const Column& column) const {
    if constexpr (!std::is_same_v<Slot, Key>) return false;
    return vectorized([values = column.as<Key>(), like_none = kNone ^ inversion_] {
      int64_t found = 0;
      for (const Key value : values) found |= value == like_none ? 1 : 0;
      return found != 0;
    });
  }

  void note_values_like_none(const Column& column, RowSpan groups) {
    const auto values = column.as<Key>();
    saw_none_.resize(size());
    for (size_t row = 0; row < values.size(); ++row)
      saw_none_[groups[row]] |= values[row] == (kNone ^ inversion_) ? 1 : 0;
  }

  Type type_;
  Key inversion_;
  std::vector<Key> keys_;
  // Marks the groups that had a value whose key is kNone. Empty until there is one.
  std::vector<char> saw_none_;
};

}  // namespace

std::unique_ptr<Cells> make_extremes(const State& state) {
  return with_slot_type(state.type().layout(), [&]<class Slot>(Slot) -> std::unique_ptr<Cells> {
    return std::make_unique<Extremes<Slot>>(state.type(), state.kind == State::Kind::kMax);
  });
}

}  // namespace millrace::expr
