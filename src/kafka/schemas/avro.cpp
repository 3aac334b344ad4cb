// libavro checks a schema and resolves its names. It forgets logical types, so those are taken from the
// schema's JSON. And its decoder believes the lengths in a message, so messages are read here.
#include <avro/errors.h>
#include <avro/schema.h>
#include <simdjson.h>

#include <deque>
#include <map>
#include <mutex>

#include "format/print.h"
#include "format/printable.h"
#include "kafka/owned.h"
#include "kafka/schemas/values.h"

namespace millrace::kafka {
namespace {

using Json = simdjson::dom::element;

struct AvroType {
  struct Part {
    std::string lead;  // As in `"name":`. For a symbol, all of its JSON.
    const AvroType* type = nullptr;
  };

  avro_type_t kind = AVRO_NULL;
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
  type.is_date = name == "date" && type.kind == AVRO_INT32;
  type.is_uuid = name == "uuid" && type.fixed_bytes == sizeof(Int128);
  type.is_duration = name == "duration" && type.fixed_bytes == 3 * sizeof(uint32_t);
  if (int64_t precision = 0; name == "decimal" && json["precision"].get(precision) == simdjson::SUCCESS) {
    int64_t scale = 0;
    const simdjson::error_code error = json["scale"].get(scale);
    if ((error == simdjson::SUCCESS || error == simdjson::NO_SUCH_FIELD) && precision > 0 && scale >= 0 &&
        scale <= precision)
      type.scale = scale;
  }
  if (type.kind != (name == "time-millis" ? AVRO_INT32 : AVRO_INT64)) return;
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

class Printer {
 public:
  Printer(std::string_view body, Buffer& out) : in_(body), out_(out), start_(out.size()) {}

  void print_whole(const AvroType& type) {
    print(type, 0);
    check_limits(out_, start_, 0);
    if (!in_.rest().empty()) throw_malformed("it has bytes left over");
  }

 private:
  void print(const AvroType& declared, size_t depth) {
    check_limits(out_, start_, depth);
    switch (const AvroType& type = *chosen(&declared); type.kind) {
      case AVRO_BOOLEAN:
        return print_boolean();
      case AVRO_INT32:
      case AVRO_INT64:
        return print_integer(type);
      case AVRO_FLOAT:
        return print_float(out_, take<float>());
      case AVRO_DOUBLE:
        return print_float(out_, take<double>());
      case AVRO_STRING:
        return print_text(out_, in_.take(in_.take_zigzag()));
      case AVRO_BYTES:
      case AVRO_FIXED:
        return print_binary(type);
      case AVRO_ENUM:
        return out_.append(take_part(type).lead);
      case AVRO_RECORD:
        return print_record(type, depth + 1);
      case AVRO_ARRAY:
      case AVRO_MAP:
        return print_items(type, depth + 1);
      case AVRO_NULL:
        return out_.append("null");
      default:
        throw_malformed("a union holds another");
    }
  }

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
    return type->kind == AVRO_UNION ? take_part(*type).type : type;
  }

  void print_boolean() {
    const auto byte = take<uint8_t>();
    if (byte > 1) throw_malformed("a boolean is neither 0 nor 1");
    out_.append(byte == 1 ? "true" : "false");
  }

  void print_integer(const AvroType& type) {
    const int64_t value = in_.take_zigzag();
    if (type.kind == AVRO_INT32 && !std::in_range<int32_t>(value)) throw_malformed("a number is too long");
    if (type.is_date) return print_days(out_, value);
    if (type.per_second != 0) return print_time(out_, type.time, value, type.per_second);
    format::print_integer(out_, value);
  }

  void print_binary(const AvroType& type) {
    if (!type.is_uuid && !type.is_duration) {
      const std::string_view bytes = in_.take(type.kind == AVRO_FIXED ? type.fixed_bytes : in_.take_zigzag());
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

  // The outermost leaves out its nulls, so an optional field needs no column until it is used.
  void print_record(const AvroType& record, size_t depth) {
    out_.put('{');
    for (bool is_first = true; const auto& [lead, declared] : record.parts) {
      const AvroType& type = *chosen(declared);
      if (depth == 1 && type.kind == AVRO_NULL) continue;
      if (!std::exchange(is_first, false)) out_.put(',');
      out_.append(lead);
      print(type, depth);
    }
    out_.put('}');
  }

  void print_items(const AvroType& type, size_t depth) {
    const bool is_map = type.kind == AVRO_MAP;
    out_.put(is_map ? '{' : '[');
    bool is_first = true;
    for (int64_t count = in_.take_zigzag(); count != 0; count = in_.take_zigzag()) {
      if (count < 0) in_.take_zigzag();  // The size of the block.
      for (uint64_t left = count < 0 ? -static_cast<uint64_t>(count) : count; left > 0; --left) {
        if (!std::exchange(is_first, false)) out_.put(',');
        if (is_map) {
          print_text(out_, in_.take(in_.take_zigzag()));
          out_.put(':');
        }
        print(*type.parts[0].type, depth);
      }
    }
    out_.put(is_map ? '}' : ']');
  }

  BinaryInput in_;
  Buffer& out_;
  size_t start_;
};

class AvroSchema final : public MessageSchema {
 public:
  // Of a record whose last field has the schema.
  AvroSchema(avro_schema_t all, Json json) {
    Named named;
    root_ = add(all, json, named)->parts.back().type;
  }

  void print_json(std::string_view body, Buffer& out) const override {
    Printer(body, out).print_whole(*root_);
  }

 private:
  using Named = std::map<avro_schema_t, const AvroType*>;

  const AvroType* add(avro_schema_t schema, Json json, Named& named) {
    if (is_avro_link(schema)) return named.at(avro_schema_link_target(schema));
    AvroType& type = types_.emplace_back(avro_typeof(schema));
    if (is_avro_named_type(schema)) named[schema] = &type;
    const auto add_part = [&](avro_schema_t part, Json of_part, std::string lead = "") {
      const AvroType* added = add(part, of_part, named);
      type.parts.push_back({std::move(lead), added});
    };
    const auto next = [&] { return static_cast<int>(type.parts.size()); };
    if (type.kind == AVRO_RECORD) {
      for (const Json field : counted(json["fields"], avro_schema_record_size(schema))) {
        add_part(avro_schema_record_field_get_by_index(schema, next()), field["type"],
                 format::to_json_string(avro_schema_record_field_name(schema, next())) + ':');
      }
    } else if (type.kind == AVRO_UNION) {
      for (const Json branch : counted(json, avro_schema_union_size(schema)))
        add_part(avro_schema_union_branch(schema, next()), branch);
    } else if (type.kind == AVRO_ENUM) {
      while (next() < avro_schema_enum_number_of_symbols(schema))
        type.parts.push_back({format::to_json_string(avro_schema_enum_get(schema, next()))});
    } else if (type.kind == AVRO_ARRAY) {
      add_part(avro_schema_array_items(schema), json["items"]);
    } else if (type.kind == AVRO_MAP) {
      add_part(avro_schema_map_values(schema), json["values"]);
    } else if (type.kind == AVRO_FIXED) {
      type.fixed_bytes = avro_schema_fixed_size(schema);
    }
    note_logical_type(json, type);
    return &type;
  }

  // Of a member that is given twice, the two parsers take different ones.
  static simdjson::dom::array counted(Json json, size_t size) {
    const simdjson::dom::array items = json;
    if (items.size() != size) throw Error(sqlstate::kInvalidText, "it has a member twice");
    return items;
  }

  std::deque<AvroType> types_;
  const AvroType* root_;
};

}  // namespace

SchemaPtr parse_avro_schema(std::span<const SchemaText> texts) {
  // A record, its fields, one of them and its union are four levels of JSON.
  constexpr size_t kJsonDepthMax = 4 * (kNestingMax + 1);
  try {
    simdjson::dom::parser parser;
    if (parser.allocate(0, kJsonDepthMax) != simdjson::SUCCESS) throw std::bad_alloc();
    // libavro knows only the names of the one text that it parses.
    std::string all = R"({"type": "record", "name": "millrace_schemas", "fields": [)";
    for (size_t i = 0; i < texts.size(); ++i) {
      std::ignore = parser.parse(texts[i].text).value();
      all += fmt::format(R"({}{{"name": "f{}", "type": {}}})", i == 0 ? "" : ",", i, texts[i].text);
    }
    all += "]}";
    const Json json = parser.parse(all);
    static std::mutex one_error_text;
    const std::scoped_lock lock(one_error_text);
    avro_schema_t parsed = nullptr;
    if (avro_schema_from_json_length(all.data(), all.size(), &parsed) != 0)
      throw Error(sqlstate::kInvalidText, "{}", format::printable(avro_strerror()));
    const Owned<avro_obj_t, avro_schema_decref> owned(parsed);
    return std::make_shared<AvroSchema>(parsed, json);
  } catch (const simdjson::simdjson_error& error) {
    throw Error(sqlstate::kInvalidText, "{}", error.what());
  }
}

}  // namespace millrace::kafka
