#include "expr/key_words.h"

#include <xxhash.h>

#include "column/builder.h"
#include "column/flags.h"
#include "expr/columns.h"
#include "expr/decimal.h"
#include "expr/json.h"

namespace millrace::expr {
namespace {

constexpr int32_t kUnknown = -1;

// Numbers distinct strings.
class StringNumbers {
 public:
  StringNumbers() : slots_(16) {
    offsets_.put(uint32_t{0});
    add("", hash(""));  // A NULL's code, zero, must select some entry.
  }

  static uint32_t hash(std::string_view text) {
    return static_cast<uint32_t>(XXH3_64bits(text.data(), text.size()));
  }

  // Calls `visit(i, hash)` for each text. A look-up in a large table misses the cache three times, each of
  // which needs the one before, so they are begun at three distances ahead.
  template <class Visit>
  void for_each_hash(std::span<const std::string_view> texts, Visit visit) const {
    constexpr size_t kAhead = 8;
    constexpr size_t kCachedSlotsMax = 1 << 12;
    Rows hashes(texts.size() + 3 * kAhead);
    std::ranges::transform(texts, hashes.begin(), hash);
    for (size_t i = 0; i < texts.size(); ++i) {
      if (slots_.size() > kCachedSlotsMax) {
        const auto home = [&](size_t ahead) -> const Slot& {
          return slots_[hashes[i + ahead] & (slots_.size() - 1)];
        };
        const auto offset = [&](size_t ahead) {
          return offsets() + (home(ahead).hash == hashes[i + ahead] ? std::max(home(ahead).number, 0) : 0);
        };
        __builtin_prefetch(&home(3 * kAhead));
        __builtin_prefetch(offset(2 * kAhead));
        __builtin_prefetch(chars_.data() + *offset(kAhead));
      }
      visit(i, hashes[i]);
    }
  }

  int32_t find(std::string_view text, uint32_t code) const { return slots_[place(text, code)].number; }

  int32_t add(std::string_view text, uint32_t code) {
    Slot& slot = slots_[place(text, code)];
    if (slot.number != kUnknown) return slot.number;
    if (chars_.size() + text.size() > UINT32_MAX) {
      throw Error(sqlstate::kLimitExceeded, "the distinct strings of a grouping column exceed 4 GiB");
    }
    chars_.append(text);
    offsets_.put(static_cast<uint32_t>(chars_.size()));
    slot = {code, size_++};
    if (std::cmp_greater(size_ * int64_t{2}, slots_.size())) grow();
    return size_ - 1;
  }

  Strings strings() const { return {offsets_.share(), chars_.share()}; }
  size_t memory_bytes() const {
    return slots_.size() * sizeof(Slot) + offsets_.capacity() + chars_.capacity();
  }

 private:
  struct Slot {
    uint32_t hash = 0;
    int32_t number = kUnknown;
  };

  const uint32_t* offsets() const { return reinterpret_cast<const uint32_t*>(offsets_.data()); }

  size_t place(std::string_view text, uint32_t code) const {
    for (size_t at = code;; ++at) {
      at &= slots_.size() - 1;
      const auto [found, number] = slots_[at];
      if (number == kUnknown) return at;
      if (found == code && text == std::string_view(chars_.data() + offsets()[number],
                                                    chars_.data() + offsets()[number + 1])) {
        return at;
      }
    }
  }

  void grow() {
    std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(slots_.size() * 2));
    const size_t mask = slots_.size() - 1;
    size_t used = 0;
    for (const Slot slot : old) {
      old[used] = slot;
      used += slot.number != kUnknown ? 1 : 0;
    }
    for (const Slot slot : std::span(old).first(used)) {
      size_t at = slot.hash & mask;
      while (slots_[at].number != kUnknown) at = (at + 1) & mask;
      slots_[at] = slot;
    }
  }

  std::vector<Slot> slots_;
  Buffer offsets_;
  Buffer chars_;
  int32_t size_ = 0;
};

// What `number_of(text, hash)` gives for the column's entries of these codes.
template <class NumberOf>
Rows number_entries(const Column& column, RowSpan codes, const StringNumbers& table, NumberOf number_of) {
  std::vector<std::string> documents;
  documents.reserve(column.type == kJsonb ? codes.size() : 0);
  std::vector<std::string_view> texts(codes.size());
  std::ranges::transform(codes, texts.begin(), [&](uint32_t code) -> std::string_view {
    const std::string_view text = column.strings[code];
    if (column.type == kJsonb) return documents.emplace_back(json::comparable(text));
    return column.type == kNumeric ? trim_printed(text) : text;
  });
  Rows numbers(codes.size());
  table.for_each_hash(texts, [&](size_t i, uint32_t hash) { numbers[i] = number_of(texts[i], hash); });
  return numbers;
}

// The word of each row of a string column. `number_of` is called once for each entry in use, if they repeat.
template <class NumberOf>
Word string_word(const Column& column, const StringNumbers& table, NumberOf number_of) {
  const auto codes = column.as<uint32_t>();
  const size_t entries = column.strings.size();
  const auto words_from = [&](auto number_at) -> Word {
    return {with_nulls({kInteger, generate<int32_t>(codes.size(), number_at)}, column.nulls).values,
            sizeof(int32_t), column.nulls};
  };
  Rows numbers;
  const auto by_entry = [&] {
    return words_from([numbers = numbers.data(), codes](size_t row) { return numbers[codes[row]]; });
  };
  if (entries * 16 <= codes.size()) {
    // With so few entries, numbering the unused ones too is cheaper than a test on each row.
    numbers = number_entries(column, all_rows(entries), table, number_of);
    return by_entry();
  }

  const bool may_repeat = entries <= 4 * codes.size();
  numbers.resize(may_repeat ? entries : codes.size());
  Rows places;  // In `numbers`.
  places.reserve(numbers.size());
  for (uint32_t row = 0; row < codes.size(); ++row) {
    const uint32_t place = may_repeat ? codes[row] : row;
    if (!column.is_null(row) && std::exchange(numbers[place], 1) == 0) places.push_back(place);
  }
  const Rows found = number_entries(column, may_repeat ? places : gather(codes, places), table, number_of);
  for (size_t i = 0; i < places.size(); ++i) numbers[places[i]] = found[i];
  return may_repeat ? by_entry()
                    : words_from([numbers = numbers.data()](size_t row) { return numbers[row]; });
}

// Without -0, and with one NaN.
Column canonical_doubles(Column column) {
  column.values = generate<double>(column.size(), [values = column.as<double>().data()](size_t row) {
    return __builtin_isnan(values[row]) ? NAN : values[row] + 0.0;
  });
  return column;
}

void add_slot_words(const Column& column, Words& words) {
  if (column.type.layout() != Layout::kInt128) {
    const Bytes values = is_float(column.type) ? canonical_doubles(column).values : column.values;
    words.push_back({values, column.type.width(), column.nulls});
    return;
  }
  for (const bool high : {false, true}) {
    const auto half = [high, slots = column.as<Int128>().data(),
                       is_span = column.type == kInterval](size_t row) {
      const Int128 value = is_span ? interval_span(std::bit_cast<Interval>(slots[row])) : slots[row];
      const auto low = static_cast<int64_t>(value);
      // The high word is zero for any value that fits in the low one.
      return high ? static_cast<int64_t>(value >> 64) ^ (low >> 63) : low;
    };
    words.push_back({generate<int64_t>(column.size(), half), sizeof(int64_t), column.nulls});
  }
}

}  // namespace

void Word::extend_range(int64_t& least, int64_t& greatest) const {
  visit(0, [&](const auto* words, const char* null) {
    std::tie(least, greatest) = with_null_test(null, [&](auto is_null) {
      return vectorized([=, rows = values.size() / width] {
        int64_t low = least;
        int64_t high = greatest;
        for (size_t row = 0; row < rows; ++row) {
          const int64_t word = words[row];
          low = lesser(low, is_null(row) ? INT64_MAX : word);
          high = greater(high, is_null(row) ? INT64_MIN : word);
        }
        return std::pair{int64_t{low}, int64_t{high}};
      });
    });
  });
}

// One key column. For strings, the stored values are their numbers.
class KeyStore::Key {
 public:
  explicit Key(Type type) : type_(type), stored_(is_string() ? kInteger : type) {
    if (is_string()) numbers_.emplace();
  }

  bool is_string() const { return type_.layout() == Layout::kString; }
  size_t word_count() const { return type_.layout() == Layout::kInt128 ? 2 : 1; }

  void learn_words(const Column& column, Words& words) {
    if (!is_string()) return add_slot_words(column, words);
    words.push_back(string_word(
        column, *numbers_, [&](std::string_view text, uint32_t hash) { return numbers_->add(text, hash); }));
  }

  void known_words(const Column& column, Words& words) const {
    if (!is_string()) return add_slot_words(column, words);
    words.push_back(string_word(
        column, *numbers_, [&](std::string_view text, uint32_t hash) { return numbers_->find(text, hash); }));
  }

  void stored_words(Words& words) const { add_slot_words(stored_.view(), words); }

  void append(const Column& column, const Word& word, RowSpan rows) {
    const bool as_word = is_string() || is_float(type_);
    stored_.append(as_word ? Column{stored_.type(), word.values, word.nulls} : column, rows);
  }

  void choose_spellings(const Column& column, RowSpan groups) {
    if (!has_spellings()) return;
    // A whole number has no lesser spelling, so it matters only to a new group.
    const bool are_least = type_ == kNumeric && !column.strings.chars.view().contains('.');
    const size_t first_open = are_least ? spellings_.size() : 0;
    spellings_.resize(stored_.size());
    for (const uint32_t row :
         rows_where(groups.size(), [groups, first_open](size_t row) { return groups[row] >= first_open; })) {
      const std::string_view spelling = bytes_of(column, row).value_or("");
      std::string& kept = spellings_[groups[row]];
      if (spelling <= kept) continue;
      spelling_bytes_ += spelling.size() - kept.size();
      kept = spelling;
    }
  }

  Column view() const {
    Column column = stored_.view();
    column.type = type_;
    if (!has_spellings()) {
      if (is_string()) column.strings = numbers_->strings();
    } else if (is_string()) {
      StringsWriter strings(spellings_.size());
      for (const std::string& spelling : spellings_) strings.add(spelling);
      column = strings.finish(type_, column.nulls);
    } else {
      Buffer slots;
      for (const std::string& spelling : spellings_)
        spelling.empty() ? slots.put(Int128{}) : slots.append(spelling);
      column.values = slots.share();
    }
    return column;
  }

  size_t memory_bytes() const {
    return stored_.memory_bytes() + (numbers_ ? numbers_->memory_bytes() : 0) +
           spellings_.capacity() * sizeof(std::string) + spelling_bytes_;
  }

 private:
  bool has_spellings() const { return is_spelled(type_); }

  Type type_;
  ColumnBuilder stored_;
  std::optional<StringNumbers> numbers_;
  std::vector<std::string> spellings_;
  size_t spelling_bytes_ = 0;
};

KeyStore::KeyStore(std::span<const Type> types) : keys_(types.begin(), types.end()) {}
KeyStore::~KeyStore() = default;

Words KeyStore::learn_words(const Batch& keys) {
  Words words;
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i].learn_words(keys.columns[i], words);
  return words;
}

Words KeyStore::known_words(const Batch& keys) const {
  Words words;
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i].known_words(keys.columns[i], words);
  return words;
}

Words KeyStore::stored_words() const {
  Words words;
  for (const Key& key : keys_) key.stored_words(words);
  return words;
}

void KeyStore::append(const Batch& keys, const Words& words, RowSpan rows) {
  if (rows.empty()) return;
  for (size_t i = 0, word = 0; i < keys_.size(); word += keys_[i++].word_count()) {
    keys_[i].append(keys.columns[i], words[word], rows);
  }
}

void KeyStore::choose_spellings(const Batch& keys, RowSpan groups) {
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i].choose_spellings(keys.columns[i], groups);
}

Batch KeyStore::view(size_t groups) const {
  Batch batch{.rows = groups};
  for (const Key& key : keys_) batch.columns.push_back(key.view());
  return batch;
}

size_t KeyStore::memory_bytes() const {
  size_t bytes = 0;
  for (const Key& key : keys_) bytes += key.memory_bytes();
  return bytes;
}

bool tells_equals_apart(const Expr& value) {
  static constexpr std::string_view kComparisons[] = {"=", "<>", "<", "<=", ">", ">=", "in", "is null"};
  if (value.is_column()) return is_spelled(value.type) || value.type == kReal || value.type == kDouble;
  const bool compares =
      std::ranges::any_of(kComparisons, [&](std::string_view name) { return value.is_call(name); });
  return std::ranges::any_of(value.args, [compares](const Expr& arg) {
    const Expr& operand = arg.is_call("cast") && is_number(arg.type) ? arg.args[0] : arg;
    return (!compares || !operand.is_column()) && tells_equals_apart(operand);
  });
}

}  // namespace millrace::expr
