// Making jsonb from values of any type, and the text of an array of percentiles.
#include "base/finalized.h"
#include "expr/functions/define.h"
#include "expr/resolve.h"
#include "expr/scratch.h"
#include "format/array.h"
#include "format/jsonb_size.h"
#include "format/parse.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

// That joining a row's arguments makes of them.
constexpr size_t kCopies = 4;

std::string quoted(Text text) {
  reserve_scratch(format::bytes_to_quote_json(text));
  return format::to_json_string(text);
}

std::string normalized(const std::string& json) {
  reserve_scratch(2 * json.size() + format::bytes_to_normalize_jsonb(json));
  return format::normalize_jsonb(json);
}

// A printed time as ISO 8601 has it: with a T, and with an offset's minutes.
std::string iso_time(Text printed) {
  std::string iso(printed);
  const size_t space = iso.find(' ');
  iso[space] = 'T';
  const size_t end = std::min(iso.find(' ', space), iso.size());  // " BC" may follow.
  if (iso[end - 3] == '+' || iso[end - 3] == '-') iso.insert(end, ":00");
  return iso;
}

Expr as_text(Expr value, const Context& context) {
  const bool has_clock = value.type == kTimestamp || value.type == kLocalTimestamp;
  Expr printed = cast(std::move(value), kText, context);
  return has_clock ? call("iso time", moved(printed)) : printed;
}

// The text of the value as JSON.
Expr as_json(Expr value, const Context& context) {
  const Type type = value.type;
  Expr printed = as_text(std::move(value), context);
  if (is_float(type)) return call("json float", moved(printed));
  return is_number(type) || type == kBoolean || type == kJsonb ? printed
                                                               : call("json string", moved(printed));
}

// Calls `write(values, out)` for each row, with its arguments, which are all text.
template <class Write>
Kernel of_texts(Type type, Write write) {
  return [type, write](Operands operands, size_t rows) {
    StringsWriter results(rows);
    std::vector<std::optional<Text>> values(operands.size());
    for (size_t row = 0; row < rows; ++row) {
      size_t bytes = 0;
      for (size_t i = 0; i < values.size(); ++i) {
        values[i] = bytes_of(operands[i].column, operands[i].index(row));
        bytes += values[i].value_or("").size() + 8;
      }
      if (bytes > StringsWriter::kBytesMax)
        throw Error(sqlstate::kLimitExceeded, "the built value is too long");
      note_work(8 * bytes);
      reserve_scratch(kCopies * bytes);
      results.add(write(values));
    }
    return results.finish(type);
  };
}

using Values = std::span<const std::optional<Text>>;

std::string object_of(Values values) {
  std::string members;
  for (size_t i = 0; i < values.size(); i += 2) {
    if (!values[i]) throw Error(sqlstate::kInvalidParameter, "argument {}: key must not be null", i + 1);
    members += fmt::format("{}{}:{}", i == 0 ? "" : ",", quoted(*values[i]), values[i + 1].value_or("null"));
  }
  return normalized("{" + members + "}");
}

std::string array_of(Values values) {
  std::string elements;
  for (const std::optional<Text>& value : values)
    elements.append(elements.empty() ? "" : ",").append(value.value_or("null"));
  return normalized("[" + elements + "]");
}

std::string printed_array(Values values) {
  return format::print_array(std::vector<format::ArrayElement>(values.begin(), values.end()));
}

}  // namespace

Expr build_jsonb(std::string_view name, std::vector<Expr> args, const Context& context) {
  refuse_before_layout_8(name);
  if (name == "to_jsonb") {
    if (args[0].untyped)
      throw Error("42804", "could not determine polymorphic type because input has type unknown");
    return cast(as_json(std::move(args[0]), context), kJsonb);
  }
  const bool is_object = name == "jsonb_build_object";
  if (is_object && args.size() % 2 != 0)
    throw Error(sqlstate::kInvalidParameter, "argument list must have even number of elements");
  for (size_t i = 0; i < args.size(); ++i) {
    const bool is_key = is_object && i % 2 == 0;
    if (is_key && args[i].type == kJsonb)
      throw Error(sqlstate::kInvalidParameter, "key value must be scalar, not array, composite, or json");
    args[i] = is_key ? as_text(std::move(args[i]), context) : as_json(std::move(args[i]), context);
  }
  return fold(make_call(std::string(name), kJsonb, std::move(args)));
}

void add_jsonb_builders(Registry& registry) {
  define(registry, "iso time", iso_time).never_fails();
  define(registry, "json string", quoted).never_fails();
  // NaN and the infinities are strings.
  define(registry, "json float", [](Text number) {
    return number.ends_with('N') || number.ends_with('y') ? format::to_json_string(number)
                                                          : std::string(number);
  }).never_fails();
  registry.add_generic("jsonb_build_object", [](const Expr&) { return of_texts(kJsonb, object_of); }).strict =
      false;
  registry.add_generic("jsonb_build_array", [](const Expr&) { return of_texts(kJsonb, array_of); }).strict =
      false;
  registry.add_generic("array of", [](const Expr&) { return of_texts(kText, printed_array); }).strict = false;
}

}  // namespace millrace::expr
