#include "expr/group_list.h"

#include <numeric>

#include "expr/states/cells.h"

namespace millrace::expr {

GroupList GroupList::emptied() const {
  GroupList none;
  for (const Column& key : keys.columns) none.keys.columns.push_back({key.type});
  for (const Accumulator& state : states) none.states.push_back(state.take({}));
  return none;
}

void GroupList::save(Buffer& out) const {
  keys.encode(out);
  for (const Accumulator& state : states) state.save(out);
}

GroupList GroupList::load(Reader& in) const {
  GroupList loaded = emptied();
  loaded.keys = Batch::decode(in);
  check_saved(std::ranges::equal(loaded.keys.columns, keys.columns, {}, &Column::type, &Column::type));
  for (Accumulator& state : loaded.states) {
    state.load(in);
    check_saved(state.size() == loaded.size());
  }
  return loaded;
}

GroupPile::GroupPile(const GroupList& like) : states_(like.emptied().states) {
  for (const Column& key : like.keys.columns) keys_.push_back({key.type});
}

size_t GroupPile::memory_bytes() const {
  size_t bytes = 0;
  for (const Key& key : keys_)
    bytes += key.values.capacity() + key.nulls.capacity() + key.offsets.capacity() + key.chars.capacity();
  for (const Accumulator& state : states_) bytes += state.memory_bytes();
  return bytes;
}

void GroupPile::add(const Batch& keys, std::span<const Accumulator> states, RowSpan groups) {
  if (groups.empty()) return;
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i].add(keys.columns[i], groups, size_);
  Rows places(states_.empty() ? 0 : groups.size());
  std::iota(places.begin(), places.end(), size_);
  size_ += groups.size();
  for (size_t i = 0; i < states_.size(); ++i) {
    states_[i].grow(size_);
    states_[i].merge(states[i], places, groups);
  }
}

GroupList GroupPile::take() {
  GroupList list{{.rows = std::exchange(size_, 0)}};
  for (Key& key : keys_) {
    list.keys.columns.push_back(
        {key.type, key.values.share(), key.nulls.share(), {key.offsets.share(), key.chars.share()}});
    key = {key.type};
  }
  for (Accumulator& state : states_) list.states.push_back(std::exchange(state, state.take({})));
  return list;
}

void GroupPile::Key::add(const Column& from, RowSpan rows, size_t earlier) {
  if (!from.nulls.empty() || !nulls.empty()) {
    const size_t missing = earlier + rows.size() - nulls.size();
    std::memset(nulls.extend(missing), 0, missing);
    for (size_t i = 0; !from.nulls.empty() && i < rows.size(); ++i)
      nulls.data()[earlier + i] = from.nulls.data()[rows[i]];
  }
  if (type.layout() == Layout::kString) return add_strings(from, rows);
  with_slot_type(type.layout(), [&]<class T>(T) {
    T* __restrict to = values.extend<T>(rows.size());
    for (const T* const slots = from.as<T>().data(); const uint32_t row : rows) *to++ = slots[row];
  });
}

void GroupPile::Key::add_strings(const Column& from, RowSpan rows) {
  if (offsets.empty()) offsets.put(uint32_t{0});
  const auto entries = [&] { return static_cast<uint32_t>(offsets.size() / sizeof(uint32_t) - 1); };
  if (!from.nulls.empty() && entries() == 0) offsets.put(uint32_t{0});  // For a NULL's code, which is zero.
  // The entries that were copied last, by their codes' low bits.
  struct Copy {
    uint32_t from = UINT32_MAX;
    uint32_t to = 0;
  };
  std::array<Copy, 256> copies;
  const uint32_t* const codes = from.as<uint32_t>().data();
  uint32_t* to = values.extend<uint32_t>(rows.size());
  for (const uint32_t row : rows) {
    Copy& copy = copies[codes[row] % copies.size()];
    if (copy.from != codes[row] && !from.is_null(row)) {
      copy = {codes[row], entries()};
      chars.append(from.strings[copy.from]);
      if (chars.size() > UINT32_MAX)
        throw Error(sqlstate::kLimitExceeded, "a column holds more than 4 GiB of text");
      offsets.put(static_cast<uint32_t>(chars.size()));
    }
    *to++ = from.is_null(row) ? 0 : copy.to;
  }
}

}  // namespace millrace::expr
