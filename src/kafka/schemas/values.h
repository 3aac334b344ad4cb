// What Avro and Protobuf have in common. All of these throw at a bad value.
#pragma once

#include "kafka/schemas/schema.h"

namespace millrace::kafka {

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

// These append JSON that a column of the matching type takes.
void print_text(Buffer& out, std::string_view text);
// As PostgreSQL prints a bytea.
void print_bytes(Buffer& out, std::string_view bytes);
void print_float(Buffer& out, float value);
void print_float(Buffer& out, double value);
// `unscaled` is in two's complement, with its highest byte first.
void print_decimal(Buffer& out, std::string_view unscaled, int64_t scale);
void print_days(Buffer& out, int64_t since_epoch);

enum class TimeKind : uint8_t { kInstant, kLocal, kOfDay };
// What is finer than a microsecond is dropped.
void print_time(Buffer& out, TimeKind kind, int64_t count, int64_t per_second);

}  // namespace millrace::kafka
