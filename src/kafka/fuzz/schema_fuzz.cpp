// The input is a schema, a zero byte and a message's body. Either is refused, or the result is one line of
// JSON. A message that is read as flat is not refused for its form.
#include <simdjson.h>

#include "kafka/schemas/values.h"

namespace millrace::kafka {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const SchemaText schema{"fuzzed", std::string(input.substr(0, input.find('\0')))};
  const auto parse = input.starts_with("syntax") ? parse_protobuf_schema : parse_avro_schema;
  Buffer json;
  bool is_flat = false;
  try {
    const SchemaPtr parsed = parse({&schema, 1});
    const std::string_view body = input.substr(std::min(schema.text.size() + 1, size));
    std::vector<Scalar> values(parsed->flat_fields().size());
    is_flat = !values.empty() && parsed->read_flat(body, values);
    parsed->print_json(body, json, {});
  } catch (const Error& error) {
    invariant(!is_flat || !error.is(kMalformed), "a flat message fits its schema");
    return 0;
  }
  simdjson::dom::parser parser;
  // A decimal may be too long for this parser.
  const simdjson::error_code error = parser.parse(json.data(), json.size()).error();
  invariant((error == simdjson::SUCCESS || error == simdjson::NUMBER_ERROR) && !json.view().contains('\n'),
            "a message is one line of JSON");
  return 0;
}

}  // namespace millrace::kafka
