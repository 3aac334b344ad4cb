// Any text must give an Error, or a time or bytes that are read back from their own text.

#include "format/bytea.h"
#include "format/check_values.h"
#include "format/parse.h"
#include "format/print.h"

namespace millrace::format {
namespace {

std::optional<Column> value_of(Type type, std::string_view text) try {
  ColumnBuilder value(type);
  ValueParser(type, {.date_order = DateOrder::kMdy}).append(text, value);
  return value.view();
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  for (const TypeId type : {TypeId::kTimeOfDay, TypeId::kBytes}) {
    const std::optional<Column> value = value_of({type}, input);
    if (!value) continue;
    check_values(*value);
    const std::string text = to_text(*value, 0);
    invariant(to_text(value_of({type}, text).value(), 0) == text, "a value is read back");
  }
  for (const auto& [encode, decode] : {std::pair(&encode_hex, &decode_hex),
                                       {&encode_base64, &decode_base64},
                                       {&encode_escape, &decode_escape}}) {
    const std::string text = encode(input);
    check_utf8(text);
    invariant(decode(text) == input, "bytes are decoded as they were");
    try {
      invariant(decode(input).size() <= input.size(), "no text has fewer bytes than it stands for");
    } catch (const Error&) {
      continue;
    }
  }
  return 0;
}

}  // namespace millrace::format
