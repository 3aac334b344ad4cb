// Any bytes either are refused, or decode to a column that survives both encodings, and whose
// values can be read one by one.
#include "column/encoded_cells.h"
#include "column/encoding.h"
#include "column/kernels.h"

using namespace millrace;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Column column;
  std::vector<Cell> singly;
  std::optional<EncodedCells> cells;
  try {
    Reader in(Bytes::copy_of({reinterpret_cast<const char*>(data), size}));
    const auto type = decode<Type>(in);
    if (!type.valid()) return 0;
    const size_t rows = in.get<uint16_t>() % 1024;
    if (rows > 0) cells.emplace(type, rows, Bytes::copy_of(Reader(in).view(in.remaining())));
    for (size_t row = rows; row-- > 0;) singly.push_back(cells->at(row));
    column = decode_values(type, rows, in);
  } catch (const Error&) {
    return 0;
  }
  for (size_t row = 0; row < column.size(); ++row)
    invariant(singly.rbegin()[row] == Cell::of(column, row), "single values are those of the whole column");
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
