// What Avro and Protobuf have in common. All of these throw at a bad value.
#pragma once

#include "kafka/schemas/schema.h"

namespace millrace::kafka {

inline constexpr std::string_view kMalformed = "22P03";
[[noreturn]] void throw_malformed(std::string_view what);

// Reads no byte beyond the end.
class BinaryInput {
 public:
  explicit BinaryInput(std::string_view bytes) : rest_(bytes) {}

  std::string_view rest() const { return rest_; }

  std::string_view take(uint64_t size) {
    if (size > rest_.size()) throw_malformed("it ends too soon");
    const std::string_view taken(rest_.data(), size);
    rest_.remove_prefix(size);
    return taken;
  }

  int64_t take_zigzag() {
    uint64_t bits = 0;
    for (int shift = 0;; shift += 7) {
      const auto byte = static_cast<uint8_t>(take(1)[0]);
      if (shift == 63 && byte > 1) throw_malformed("a number is too long");
      bits |= uint64_t{byte & 127U} << shift;
      if (byte < 128) return static_cast<int64_t>(bits >> 1 ^ -(bits & 1));
    }
  }

 private:
  std::string_view rest_;
};

[[noreturn]] void throw_past_limit(size_t depth);

// `start` is where the message's JSON begins.
inline void check_limits(const Buffer& out, size_t start, size_t depth) {
  if (depth > kNestingMax || out.size() - start > kMessageJsonBytesMax) throw_past_limit(depth);
}

// Follows a printer through a message, and spares it the bad values that nobody uses.
class FieldPath {
 public:
  FieldPath(Buffer& out, const Wanted& wanted) : out_(out), wanted_(wanted) {}

  // `print` gives the value of the member whose name and colon have been printed from `name_at` on.
  void in_member(size_t name_at, const auto& print) {
    if (!wanted_.is_used) return print();
    const size_t outer = path_.size();
    path_ += out_.view().substr(name_at, out_.size() - 1 - name_at);
    print();
    path_.resize(outer);
  }

  // `print` must have read all of a bad value when it throws.
  void print_or(std::string_view stand_in, const auto& print) {
    if (!wanted_.is_used) return print();
    const size_t begin = out_.size();
    const size_t length = path_.size();
    try {
      print();
    } catch (const Error& error) {
      path_.resize(length);
      if (error.is(kMalformed) || error.is(sqlstate::kLimitExceeded) || wanted_.is_used(path_)) throw;
      out_.truncate(begin);
      out_.append(stand_in);
    }
  }

 private:
  Buffer& out_;
  const Wanted& wanted_;
  std::string path_;
};

// These append JSON that a column of the matching type takes.
void print_text(Buffer& out, std::string_view text);
// As PostgreSQL prints a bytea.
void print_bytes(Buffer& out, std::string_view bytes);
void print_float(Buffer& out, float value);
void print_float(Buffer& out, double value);
// `unscaled` is in two's complement, with its highest byte first.
void print_decimal(Buffer& out, std::string_view unscaled, int64_t scale);
bool is_in_range_of_dates(int64_t since_epoch);
void print_days(Buffer& out, int64_t since_epoch);

enum class TimeKind : uint8_t { kInstant, kLocal, kOfDay };
// Nothing if it is out of range. What is finer than a microsecond is dropped.
std::optional<int64_t> micros_of(TimeKind kind, int64_t count, int64_t per_second);
void print_time(Buffer& out, TimeKind kind, int64_t count, int64_t per_second);

}  // namespace millrace::kafka
