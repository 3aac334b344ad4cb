// Any bytes either are refused, or decode to a column that survives both encodings.
#include "column/encoding.h"
#include "column/kernels.h"

using namespace millrace;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Column column;
  try {
    Reader in(Bytes::copy_of({reinterpret_cast<const char*>(data), size}));
    const auto type = decode<Type>(in);
    if (!type.valid()) return 0;
    column = decode_values(type, in.get<uint16_t>() % 1024, in);
  } catch (const Error&) {
    return 0;
  }
  for (const Effort effort : {Effort::kQuick, Effort::kThorough}) {
    Buffer out;
    encode_values(column, effort, out);
    Reader in(out.share());
    const Column again = decode_values(column.type, column.size(), in);
    for (size_t row = 0; row < column.size(); ++row)
      invariant(identical_values(column, row, again, row), "values survive");
  }
  return 0;
}
