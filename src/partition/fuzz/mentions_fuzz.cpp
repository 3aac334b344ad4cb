// The input is an invalid row's raw text, a line feed, and its cause.
#include "column/builder.h"
#include "partition/replica/mentions.h"

namespace millrace::partition {

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const TableDef table{.schema = {{"id", {TypeId::kBigint}}, {"name", {TypeId::kText}}}, .hash_key = {0, 1}};
  BatchBuilder key(types_of(table.schema));
  key[0].add(int64_t{7});
  key[1].add_string("a b");
  const std::string_view input(data, size);
  const std::string_view raw = input.substr(0, input.find('\n'));
  Mentions(table, key.view()).key_in(raw, input.substr(std::min(raw.size() + 1, size)));
  return 0;
}

}  // namespace millrace::partition
