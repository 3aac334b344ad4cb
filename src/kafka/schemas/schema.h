// Binary messages are read by printing them as JSON, which then goes the way of any other. Flat ones
// can also give their values directly.
#pragma once

#include <bit>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/error.h"

namespace millrace::kafka {

inline constexpr size_t kMessageJsonBytesMax = size_t{8} << 20;
// With all that it refers to.
inline constexpr size_t kSchemaBytesMax = size_t{1} << 20;
// Of messages and of schemas.
inline constexpr size_t kNestingMax = 32;

// Whether a field of an outermost Avro record is printed when it is null. Avro cannot omit a field, and an
// optional one should need no column until it is used. If it is empty, none is.
using KeepsNull = std::function<bool(std::string_view field)>;

// What is wanted of a message.
struct Wanted {
  KeepsNull keeps_null;
  // If given, a value that JSON cannot hold is an error only at a path for which this is true. The path is as
  // in FieldPick, and passes through arrays.
  std::function<bool(std::string_view path)> is_used;
};

// The value of a field of a flat message.
struct Scalar {
  // Only a column's field counts as given when it is null.
  enum class Kind : uint8_t {
    kAbsent,
    kNull,
    kBoolean,
    kInteger,
    kFloat,
    kDouble,
    kDecimal,
    kText,
    kInstant,
    kDate
  };

  Kind kind = Kind::kAbsent;
  int64_t integer = 0;  // Also a decimal's scale, an instant's microseconds and a date's days, since 1970.
  double number = 0;
  std::string_view bytes;  // A text, which has not been checked. Or a decimal, as print_decimal() takes it.
};

// Immutable, and safe on any thread.
class MessageSchema {
 public:
  virtual ~MessageSchema() = default;

  // Appends one line of JSON, without its end. `body` is what follows the schema's id. If it throws, it may
  // have appended a part.
  virtual void print_json(std::string_view body, Buffer& out, const Wanted& wanted) const = 0;

  // The fields of a message that is one record. Empty if it has no such messages.
  virtual std::span<const std::string> flat_fields() const { return {}; }
  // Gives each of those its value. False unless the message is sound, and all its values are scalars.
  virtual bool read_flat(std::string_view /*body*/, std::span<Scalar> /*values*/) const { return false; }
};

using SchemaPtr = std::shared_ptr<const MessageSchema>;

struct SchemaText {
  std::string name;  // By which others refer to it.
  std::string text;
};

// The last text is the schema's own, and each comes after those that it refers to. These throw.
SchemaPtr parse_avro_schema(std::span<const SchemaText> texts);
SchemaPtr parse_protobuf_schema(std::span<const SchemaText> texts);

// Confluent's framing: a zero byte, the id of a schema in four bytes, and the body.
struct Framed {
  static std::optional<Framed> in(std::string_view bytes) {
    uint32_t id = 0;
    if (bytes.size() <= sizeof id || bytes[0] != '\0') return std::nullopt;
    std::memcpy(&id, &bytes[1], sizeof id);
    return Framed{std::byteswap(id), bytes.substr(1 + sizeof id)};
  }

  uint32_t schema;
  std::string_view body;
};

}  // namespace millrace::kafka
