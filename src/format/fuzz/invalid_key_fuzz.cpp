// A client may send any cause with an invalid row. It must give a key or nothing, and a key must survive
// being packed again.

#include "format/readers/invalid_key.h"

namespace millrace::format {
namespace {

const Schema kSchema = {{"a", {TypeId::kBigint}},        {"b", {TypeId::kText}},
                        {"c", {TypeId::kNumeric, 9, 3}}, {"d", {TypeId::kTimestamp}},
                        {"e", {TypeId::kDouble}},        {"f", {TypeId::kBoolean}},
                        {"g", {TypeId::kUuid}},          {"h", {TypeId::kJsonb}},
                        {"i", {TypeId::kTimeOfDay}},     {"j", {TypeId::kBytes}}};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 1) return 0;
  const std::string_view both(reinterpret_cast<const char*>(data) + 1, size - 1);
  invariant(!cause_without_key(both).contains('\0'), "a cause has no part of its key");

  const std::array wanted{static_cast<uint32_t>(data[0] % kSchema.size())};
  const std::optional<Batch> key = unpack_key(both, kSchema, wanted);
  if (!key) return 0;
  const Schema schema{kSchema[wanted[0]]};
  constexpr std::array<uint32_t, 1> kFirst{0};
  const std::string packed = packed_key(schema, kFirst, std::nullopt, *key, 0);
  if (packed.empty()) return 0;  // Its usual spelling is too long.
  const std::optional<Batch> again = unpack_key(packed, schema, kFirst);
  invariant(again && packed_key(schema, kFirst, std::nullopt, *again, 0) == packed, "a key stays the same");
  return 0;
}

}  // namespace millrace::format
