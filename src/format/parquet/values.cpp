#include "format/parquet/values.h"

#include "column/bit_pack.h"
#include "format/parquet/integers.h"

namespace millrace::format::parquet {
namespace {

// With room for what a kernel writes past the end.
template <class T>
using Integers = std::array<T, ValueDecoder::kValuesMax + Buffer::kPadding / sizeof(T)>;

void add_string(std::string_view value, StoredValues& out) {
  if (out.width() > 0) {
    require(value.size() == out.width(), "a value of fixed length has another");
    return out.slots().append(value);
  }
  out.add_code(out.code_of(value), value.size());
}

template <class To, class From>
void add_narrowed(const From* values, size_t count, StoredValues& out) {
  To* const to = out.slots().extend<To>(count);
  vectorized([=] { std::transform(values, values + count, to, [](From value) { return To(value); }); });
}

// The integers that say what strings are. Those of strings that found no room wait here.
template <class Decoder, class T>
class Waiting {
 public:
  explicit Waiting(Decoder decoder) : decoder_(decoder) {}

  std::span<const T> peek(size_t count) {
    if (const size_t had = values_.size(); had < count) {
      values_.resize(count + Buffer::kPadding / sizeof(T));
      decoder_.read(&values_[had], count - had);
      values_.resize(count);
    }
    return {values_.data(), count};
  }
  void drop(size_t count) { values_.erase(values_.begin(), values_.begin() + count); }

 private:
  Decoder decoder_;
  std::vector<T> values_;
};

class Plain final : public ValueDecoder {
 public:
  explicit Plain(std::string_view bytes) : rest_(bytes) {}

  size_t read(size_t count, StoredValues& out) override {
    if (out.width() > 0) return out.slots().append(take_bytes(rest_, count * out.width())), count;
    size_t done = 0;
    for (; done < count && !out.is_full(); ++done) add_string(take_counted(rest_), out);
    return done;
  }

 private:
  std::string_view rest_;
};

class PlainBooleans final : public ValueDecoder {
 public:
  explicit PlainBooleans(std::string_view bits) : bits_(bits) {}

  size_t read(size_t count, StoredValues& out) override {
    require(taken_ + count <= 8 * bits_.size(), "a page ends before its last value");
    Integers<uint32_t> values;
    unpack(bits_.data(), 1, std::exchange(taken_, taken_ + count), count, values.data());
    add_narrowed<uint8_t>(values.data(), count, out);
    return count;
  }

 private:
  std::string_view bits_;
  size_t taken_ = 0;
};

class BooleanRuns final : public ValueDecoder {
 public:
  explicit BooleanRuns(std::string_view bytes) : runs_(take_counted(bytes), 1) {}

  size_t read(size_t count, StoredValues& out) override {
    Integers<uint32_t> values;
    runs_.read(values.data(), count);
    add_narrowed<uint8_t>(values.data(), count, out);
    return count;
  }

 private:
  RunDecoder runs_;
};

class DictionaryNumbers final : public ValueDecoder {
 public:
  DictionaryNumbers(std::string_view bytes, Dictionary& dictionary)
      : numbers_(runs_of(bytes)), dictionary_(dictionary) {}

  size_t read(size_t count, StoredValues& out) override {
    const size_t done = dictionary_.look_up(numbers_.peek(count), out);
    numbers_.drop(done);
    return done;
  }

 private:
  static RunDecoder runs_of(std::string_view bytes) {
    const auto width = static_cast<uint8_t>(take_bytes(bytes, 1).front());
    return {bytes, width};
  }

  Waiting<RunDecoder, uint32_t> numbers_;
  Dictionary& dictionary_;
};

class Deltas final : public ValueDecoder {
 public:
  explicit Deltas(std::string_view bytes) : deltas_(bytes) {}

  size_t read(size_t count, StoredValues& out) override {
    if (out.width() == sizeof(uint64_t))
      return deltas_.read(out.slots().extend<uint64_t>(count), count), count;
    Integers<uint64_t> values;
    deltas_.read(values.data(), count);
    add_narrowed<uint32_t>(values.data(), count, out);
    return count;
  }

 private:
  DeltaDecoder deltas_;
};

// All the lengths, and then all the characters. With prefixes, each string also begins with some of the last.
class DeltaStrings final : public ValueDecoder {
 public:
  DeltaStrings(std::optional<DeltaDecoder> prefixes, const DeltaDecoder& lengths)
      : prefixes_(prefixes), lengths_(lengths), rest_(lengths.following()) {}

  size_t read(size_t count, StoredValues& out) override {
    const std::span<const uint64_t> lengths = lengths_.peek(count);
    const std::span<const uint64_t> prefixes = prefixes_ ? prefixes_->peek(count) : lengths;
    size_t done = 0;
    for (; done < count && !out.is_full(); ++done) {
      std::string_view value = take_bytes(rest_, static_cast<uint32_t>(lengths[done]));
      if (prefixes_) {
        const auto kept = static_cast<uint32_t>(prefixes[done]);
        require(kept <= last_.size(), "a string takes more of the one before than there is");
        last_.truncate(kept);
        last_.append(value);
        value = last_.view();
      }
      add_string(value, out);
    }
    lengths_.drop(done);
    if (prefixes_) prefixes_->drop(done);
    return done;
  }

 private:
  std::optional<Waiting<DeltaDecoder, uint64_t>> prefixes_;
  Waiting<DeltaDecoder, uint64_t> lengths_;
  std::string_view rest_;
  Buffer last_;
};

// The first bytes of all values, then their second bytes, and so on.
class ByteStreams final : public ValueDecoder {
 public:
  explicit ByteStreams(std::string_view bytes) : bytes_(bytes) {}

  size_t read(size_t count, StoredValues& out) override {
    const size_t all = bytes_.size() / out.width();
    require(bytes_.size() % out.width() == 0 && taken_ + count <= all, "a page ends before its last value");
    const auto join = [=, from = bytes_.data() + taken_,
                       to = out.slots().extend(count * out.width())](auto width) {
      for (size_t i = 0; i < count; ++i) {
        for (size_t byte = 0; byte < width; ++byte) to[i * width + byte] = from[byte * all + i];
      }
    };
    vectorized([join, width = out.width()] {
      if (width == 4) return join(std::integral_constant<size_t, 4>());
      if (width == 8) return join(std::integral_constant<size_t, 8>());
      join(width);
    });
    taken_ += count;
    return count;
  }

 private:
  std::string_view bytes_;
  size_t taken_ = 0;
};

}  // namespace

StoredValues::StoredValues(size_t width, size_t string_bytes_max, bool may_repeat)
    : width_(width), string_bytes_max_(string_bytes_max) {
  if (width == 0 && may_repeat) distinct_.emplace(Type{TypeId::kBytes});
}

void StoredValues::reserve(size_t values, size_t chars) {
  slots_.reserve(values * slot_bytes());
  if (width_ > 0 || distinct_) return;
  offsets_.reserve(std::min(values + 1, 1 + chars) * sizeof(uint32_t));
  chars_.reserve(std::max<size_t>(chars, 1));
}

Strings StoredValues::strings() const {
  return distinct_ ? distinct_->view().strings : Strings{offsets_.share(), chars_.share()};
}

uint32_t StoredValues::code_of(std::string_view value) {
  if (distinct_) return distinct_->code_of(value);
  if (offsets_.empty()) offsets_.put(uint32_t{0});
  chars_.append(value);
  offsets_.put(static_cast<uint32_t>(chars_.size()));
  return offsets_.size() / sizeof(uint32_t) - 2;
}

Dictionary::Dictionary(Bytes page, size_t entries, size_t width) : page_(std::move(page)), entries_(entries) {
  require(entries * (width == 0 ? sizeof(uint32_t) : width) <= page_.size(),
          "a dictionary ends before its last value");
  if (width > 0) return;
  starts_.reserve(entries + 1);
  for (std::string_view rest = page_.view(); starts_.size() <= entries;) {
    starts_.push_back(page_.size() - rest.size());
    if (starts_.size() <= entries) take_counted(rest);
  }
  codes_.resize(entries);
}

size_t Dictionary::look_up(std::span<const uint32_t> numbers, StoredValues& out) {
  require(frame_of(numbers).high < entries_, "a value is not in its dictionary");
  if (out.width() == 0) return look_up_strings(numbers, out);
  const auto gather = [numbers, from = page_.data(),
                       to = out.slots().extend(numbers.size() * out.width())](auto width) {
    for (size_t i = 0; i < numbers.size(); ++i) std::memcpy(to + i * width, from + numbers[i] * width, width);
  };
  if (out.width() == 4) {
    gather(std::integral_constant<size_t, 4>());
  } else if (out.width() == 8) {
    gather(std::integral_constant<size_t, 8>());
  } else {
    gather(out.width());
  }
  return numbers.size();
}

// Only the entries that are used are copied, so a batch does not carry the whole dictionary.
size_t Dictionary::look_up_strings(std::span<const uint32_t> numbers, StoredValues& out) {
  size_t done = 0;
  for (; done < numbers.size() && !out.is_full(); ++done) {
    const uint32_t number = numbers[done];
    const uint32_t start = starts_[number] + sizeof(uint32_t);
    const std::string_view value(page_.data() + start, starts_[number + 1] - start);
    if (codes_[number] == 0) {
      codes_[number] = out.code_of(value) + 1;
      used_.push_back(number);
    }
    out.add_code(codes_[number] - 1, value.size());
  }
  return done;
}

void Dictionary::forget_codes() {
  for (const uint32_t number : used_) codes_[number] = 0;
  used_.clear();
}

std::unique_ptr<ValueDecoder> make_decoder(Encoding encoding, Physical type, std::string_view bytes,
                                           Dictionary* dictionary) {
  using enum Physical;
  const auto fits = [](bool holds) { require(holds, "a page's encoding is not one for its type"); };
  switch (encoding) {
    case Encoding::kPlain:
      if (type == kBoolean) return std::make_unique<PlainBooleans>(bytes);
      return std::make_unique<Plain>(bytes);
    case Encoding::kPlainDictionary:
    case Encoding::kDictionary:
      fits(type != kBoolean);
      require(dictionary != nullptr, "a page refers to a dictionary, and there is none");
      return std::make_unique<DictionaryNumbers>(bytes, *dictionary);
    case Encoding::kRuns:
      fits(type == kBoolean);
      return std::make_unique<BooleanRuns>(bytes);
    case Encoding::kDeltas:
      fits(type == kInt32 || type == kInt64);
      return std::make_unique<Deltas>(bytes);
    case Encoding::kDeltaLengths:
      fits(type == kBytes);
      return std::make_unique<DeltaStrings>(std::nullopt, DeltaDecoder(bytes));
    case Encoding::kDeltaStrings: {
      fits(type == kBytes || type == kFixedBytes);
      const DeltaDecoder prefixes(bytes);
      return std::make_unique<DeltaStrings>(prefixes, DeltaDecoder(prefixes.following()));
    }
    case Encoding::kByteStreamSplit:
      fits(type != kBoolean && type != kBytes);
      return std::make_unique<ByteStreams>(bytes);
  }
  throw Error(sqlstate::kUnsupported, "Parquet's encoding number {} is not supported",
              std::to_underlying(encoding));
}

}  // namespace millrace::format::parquet
