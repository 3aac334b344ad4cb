// By the Avro 1.12 specification. journal/kafka-formats.md says why libavro is not used.
#include <simdjson.h>

#include <deque>
#include <map>

#include "format/print.h"
#include "format/printable.h"
#include "kafka/schemas/values.h"

namespace millrace::kafka {
namespace {

using Json = simdjson::dom::element;

enum class Kind : uint8_t {
  kNull,
  kBoolean,
  kInt,
  kLong,
  kFloat,
  kDouble,
  kBytes,
  kString,
  kArray,
  kMap,
  kRecord,
  kEnum,
  kFixed,
  kUnion
};

std::optional<Kind> kind_named(std::string_view name) {
  static constexpr std::array<std::string_view, 13> kNames = {"null",   "boolean", "int",    "long",  "float",
                                                              "double", "bytes",   "string", "array", "map",
                                                              "record", "enum",    "fixed"};
  const auto* found = std::ranges::find(kNames, name == "error" ? "record" : name);
  return found == kNames.end() ? std::nullopt : std::optional(static_cast<Kind>(found - kNames.begin()));
}

struct AvroType {
  struct Part {
    std::string lead;  // As in `"name":`. For a symbol, all of its JSON.
    const AvroType* type = nullptr;
    std::string name;  // Of a field or a symbol.
  };

  Kind kind = Kind::kNull;
  std::vector<Part> parts;  // Fields, branches or symbols; or the one type of an array's or map's items.
  size_t fixed_bytes = 0;
  // Logical types.
  std::optional<int64_t> scale;
  bool is_date = false;
  bool is_uuid = false;
  bool is_duration = false;
  TimeKind time = TimeKind::kInstant;
  int64_t per_second = 0;  // If it is a time.
};

// As the specification demands, one that is unknown or does not fit its type is ignored.
void note_logical_type(Json json, AvroType& type) {
  std::string_view name;
  if (json["logicalType"].get(name) != simdjson::SUCCESS) return;
  type.is_date = name == "date" && type.kind == Kind::kInt;
  type.is_uuid = name == "uuid" && type.fixed_bytes == sizeof(Int128);
  type.is_duration = name == "duration" && type.fixed_bytes == 3 * sizeof(uint32_t);
  if (int64_t precision = 0; name == "decimal" && json["precision"].get(precision) == simdjson::SUCCESS) {
    int64_t scale = 0;
    const simdjson::error_code error = json["scale"].get(scale);
    if ((error == simdjson::SUCCESS || error == simdjson::NO_SUCH_FIELD) && precision > 0 && scale >= 0 &&
        scale <= precision)
      type.scale = scale;
  }
  if (type.kind != (name == "time-millis" ? Kind::kInt : Kind::kLong)) return;
  for (const auto& [start, time] : {std::pair("timestamp", TimeKind::kInstant),
                                    {"local-timestamp", TimeKind::kLocal},
                                    {"time", TimeKind::kOfDay}}) {
    for (const auto& [unit, per_second] :
         {std::pair("millis", 1'000), {"micros", 1'000'000}, {"nanos", 1'000'000'000}}) {
      if (name == fmt::format("{}-{}", start, unit))
        std::tie(type.time, type.per_second) = std::pair(time, per_second);
    }
  }
}

// Takes single values from a message. It throws at any that is malformed.
class AvroInput {
 protected:
  explicit AvroInput(std::string_view body) : in_(body) {}

  template <class T>
  T take() {
    T value;
    std::memcpy(&value, in_.take(sizeof value).data(), sizeof value);
    return value;
  }

  const AvroType::Part& take_part(const AvroType& type) {
    const auto index = static_cast<uint64_t>(in_.take_zigzag());
    if (index >= type.parts.size()) throw_malformed("a union or an enum has no such choice");
    return type.parts[index];
  }

  const AvroType* chosen(const AvroType* type) {
    return type->kind == Kind::kUnion ? take_part(*type).type : type;
  }

  bool take_boolean() {
    const auto byte = take<uint8_t>();
    if (byte > 1) throw_malformed("a boolean is neither 0 nor 1");
    return byte == 1;
  }

  int64_t take_integer(const AvroType& type) {
    const int64_t value = in_.take_zigzag();
    if (type.kind == Kind::kInt && !std::in_range<int32_t>(value)) throw_malformed("a number is too long");
    return value;
  }

  // Of a string too.
  std::string_view take_bytes(const AvroType& type) {
    return in_.take(type.kind == Kind::kFixed ? type.fixed_bytes : in_.take_zigzag());
  }

  BinaryInput in_;
};

class FlatReader : AvroInput {
 public:
  explicit FlatReader(std::string_view body) : AvroInput(body) {}

  bool read(const AvroType& record, std::span<Scalar> values) {
    for (Scalar* value = values.data(); const AvroType::Part& field : record.parts) {
      if (!read_value(*chosen(field.type), *value++)) return false;
    }
    return in_.rest().empty();
  }

 private:
  using As = Scalar::Kind;

  bool read_value(const AvroType& type, Scalar& value) {
    switch (type.kind) {
      case Kind::kNull:
        return value = {As::kNull}, true;
      case Kind::kBoolean:
        return value = {As::kBoolean, take_boolean() ? 1 : 0}, true;
      case Kind::kInt:
      case Kind::kLong:
        return read_integer(type, value);
      case Kind::kFloat:
        return value = {.kind = As::kFloat, .number = take<float>()}, true;
      case Kind::kDouble:
        return value = {.kind = As::kDouble, .number = take<double>()}, true;
      case Kind::kString:
        return value = {.kind = As::kText, .bytes = take_bytes(type)}, true;
      case Kind::kEnum:
        return value = {.kind = As::kText, .bytes = take_part(type).name}, true;
      case Kind::kBytes:
      case Kind::kFixed:
        if (type.scale) value = {.kind = As::kDecimal, .integer = *type.scale, .bytes = take_bytes(type)};
        return type.scale.has_value();
      default:
        return false;
    }
  }

  bool read_integer(const AvroType& type, Scalar& value) {
    value = {type.is_date ? As::kDate : As::kInteger, take_integer(type)};
    if (type.per_second == 0) return !type.is_date || is_in_range_of_dates(value.integer);
    const std::optional<int64_t> micros = micros_of(type.time, value.integer, type.per_second);
    value = {As::kInstant, micros.value_or(0)};
    return micros && type.time == TimeKind::kInstant;
  }
};

class Printer : AvroInput {
 public:
  Printer(std::string_view body, Buffer& out, const Wanted& wanted)
      : AvroInput(body), out_(out), start_(out.size()), keeps_null_(wanted.keeps_null), path_(out, wanted) {}

  void print_whole(const AvroType& type) {
    print(type, 0);
    check_limits(out_, start_, 0);
    if (!in_.rest().empty()) throw_malformed("it has bytes left over");
  }

 private:
  void print(const AvroType& declared, size_t depth) {
    check_limits(out_, start_, depth);
    switch (const AvroType& type = *chosen(&declared); type.kind) {
      case Kind::kBoolean:
        return out_.append(take_boolean() ? "true" : "false");
      case Kind::kInt:
      case Kind::kLong:
        return path_.print_or("null", [&] { print_integer(type); });
      case Kind::kFloat:
        return print_float(out_, take<float>());
      case Kind::kDouble:
        return print_float(out_, take<double>());
      case Kind::kString:
        return print_string();
      case Kind::kBytes:
      case Kind::kFixed:
        return path_.print_or("null", [&] { print_binary(type); });
      case Kind::kEnum:
        return out_.append(take_part(type).lead);
      case Kind::kRecord:
        return print_record(type, depth + 1);
      case Kind::kArray:
      case Kind::kMap:
        return print_items(type, depth + 1);
      case Kind::kNull:
        return out_.append("null");
      case Kind::kUnion:
        throw_malformed("a union holds another");
    }
  }

  void print_string() {
    path_.print_or(R"("")", [&] { print_text(out_, in_.take(in_.take_zigzag())); });
  }

  void print_integer(const AvroType& type) {
    const int64_t value = take_integer(type);
    if (type.is_date) return print_days(out_, value);
    if (type.per_second != 0) return print_time(out_, type.time, value, type.per_second);
    format::print_integer(out_, value);
  }

  void print_binary(const AvroType& type) {
    if (!type.is_uuid && !type.is_duration) {
      const std::string_view bytes = take_bytes(type);
      return type.scale ? print_decimal(out_, bytes, *type.scale) : print_bytes(out_, bytes);
    }
    out_.put('"');
    if (type.is_uuid) {
      auto bytes = take<std::array<char, sizeof(Int128)>>();
      bytes[0] ^= '\x80';  // As in a column's slot.
      std::ranges::reverse(bytes);
      format::print_uuid(out_, std::bit_cast<Int128>(bytes));
    } else {
      const auto [months, days, millis] = take<std::array<uint32_t, 3>>();
      out_.append(fmt::format("P{}M{}DT{}.{:03}S", months, days, millis / 1000, millis % 1000));
    }
    out_.put('"');
  }

  void print_record(const AvroType& record, size_t depth) {
    out_.put('{');
    for (bool is_first = true; const auto& [lead, declared, name] : record.parts) {
      const AvroType& type = *chosen(declared);
      if (depth == 1 && type.kind == Kind::kNull && !(keeps_null_ && keeps_null_(name))) continue;
      if (!std::exchange(is_first, false)) out_.put(',');
      out_.append(lead);
      path_.in_member(out_.size() - lead.size(), [&] { print(type, depth); });
    }
    out_.put('}');
  }

  void print_member(const AvroType& type, size_t depth) {
    const size_t name_at = out_.size();
    print_string();
    out_.put(':');
    path_.in_member(name_at, [&] { print(type, depth); });
  }

  void print_items(const AvroType& type, size_t depth) {
    const bool is_map = type.kind == Kind::kMap;
    out_.put(is_map ? '{' : '[');
    bool is_first = true;
    for (int64_t count = in_.take_zigzag(); count != 0; count = in_.take_zigzag()) {
      if (count < 0) in_.take_zigzag();  // The size of the block.
      for (uint64_t left = count < 0 ? -static_cast<uint64_t>(count) : count; left > 0; --left) {
        if (!std::exchange(is_first, false)) out_.put(',');
        is_map ? print_member(*type.parts[0].type, depth) : print(*type.parts[0].type, depth);
      }
    }
    out_.put(is_map ? '}' : ']');
  }

  Buffer& out_;
  size_t start_;
  const KeepsNull& keeps_null_;
  FieldPath path_;
};

class AvroSchema final : public MessageSchema {
 public:
  explicit AvroSchema(std::span<const SchemaText> texts) {
    // A record, its fields, one of them and its union are four levels of JSON.
    constexpr size_t kJsonDepthMax = 4 * (kNestingMax + 1);
    simdjson::dom::parser parser;
    if (parser.allocate(0, kJsonDepthMax) != simdjson::SUCCESS) throw std::bad_alloc();
    for (const SchemaText& text : texts) root_ = add(parser.parse(text.text), "");
    named_.clear();
    if (root_->kind != Kind::kRecord) return;
    for (const AvroType::Part& field : root_->parts) fields_.push_back(field.name);
  }

  void print_json(std::string_view body, Buffer& out, const Wanted& wanted) const override {
    // Confluent's serializers write these without their length.
    if (root_->kind == Kind::kBytes) {
      if (body.size() > kMessageJsonBytesMax / 2) throw_past_limit(0);
      return root_->scale ? print_decimal(out, body, *root_->scale) : print_bytes(out, body);
    }
    Printer(body, out, wanted).print_whole(*root_);
  }

  std::span<const std::string> flat_fields() const override { return fields_; }

  bool read_flat(std::string_view body, std::span<Scalar> values) const override try {
    return FlatReader(body).read(*root_, values);
  } catch (const Error&) {
    return false;
  }

 private:
  // `space` is the namespace around it, with a dot at its end unless it is empty.
  const AvroType* add(Json json, std::string space) {
    if (json.is_array()) {
      AvroType& type = types_.emplace_back(Kind::kUnion);
      for (const Json branch : json.get_array()) type.parts.push_back({"", add(branch, space)});
      return &type;
    }
    const std::string_view name = json.is_string() ? json.get_string() : json["type"].get_string();
    const std::optional<Kind> kind = kind_named(name);
    if (!kind || (json.is_string() && kind > Kind::kString)) return find(name, space);

    AvroType& type = types_.emplace_back(*kind);
    if (kind >= Kind::kRecord) {
      const std::string full_name = full_name_of(json, space);
      named_[full_name] = &type;  // Two references may each define it.
      space = full_name.substr(0, full_name.rfind('.') + 1);
    }
    if (kind == Kind::kRecord) {
      for (const Json field : json["fields"].get_array()) {
        const std::string own(field["name"].get_string().value());
        type.parts.push_back({format::to_json_string(own) + ':', add(field["type"], space), own});
      }
    } else if (kind == Kind::kEnum) {
      for (const Json symbol : json["symbols"].get_array())
        type.parts.push_back(
            {format::to_json_string(symbol), nullptr, std::string(symbol.get_string().value())});
    } else if (kind == Kind::kArray || kind == Kind::kMap) {
      type.parts.push_back({"", add(json[kind == Kind::kMap ? "values" : "items"], space)});
    } else if (kind == Kind::kFixed) {
      type.fixed_bytes = json["size"].get_uint64();
    }
    note_logical_type(json, type);
    return &type;
  }

  static std::string full_name_of(Json json, const std::string& space) {
    constexpr size_t kNameBytesMax = 1000;
    std::string name(json["name"].get_string().value());
    if (std::string_view own; !name.contains('.')) {
      const bool has_own = json["namespace"].get(own) == simdjson::SUCCESS;
      name = (has_own ? std::string(own) + (own.empty() ? "" : ".") : space) + name;
    }
    if (name.size() > kNameBytesMax)
      throw Error(sqlstate::kLimitExceeded, "a name has over {} bytes", kNameBytesMax);
    return name.substr(name.starts_with('.') ? 1 : 0);
  }

  // As in Java, a name that its namespace lacks may be one that has none.
  const AvroType* find(std::string_view name, const std::string& space) const {
    auto found = name.contains('.') ? named_.end() : named_.find(space + std::string(name));
    if (found == named_.end()) found = named_.find(name.substr(name.starts_with('.') ? 1 : 0));
    if (found == named_.end())
      throw Error(sqlstate::kInvalidText, "it has no type \"{}\"", format::printable(name));
    return found->second;
  }

  std::deque<AvroType> types_;
  std::map<std::string, const AvroType*, std::less<>> named_;  // Only while it is parsed.
  const AvroType* root_ = nullptr;
  std::vector<std::string> fields_;
};

}  // namespace

SchemaPtr parse_avro_schema(std::span<const SchemaText> texts) {
  try {
    return std::make_shared<AvroSchema>(texts);
  } catch (const simdjson::simdjson_error& error) {
    throw Error(sqlstate::kInvalidText, "{}", error.what());
  }
}

}  // namespace millrace::kafka
