// Any bytes either are refused, or load as distinct integers that survive saving, merging and subtracting.
#include "expr/accumulator.h"
#include "expr/types.h"

using namespace millrace;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr size_t kSizeMax = 4096;
  const expr::State state{.inputs = {expr::column(0, expr::kBigint)}, .distinct = true};
  const Bytes bytes = Bytes::copy_of({reinterpret_cast<const char*>(data), size});
  expr::Accumulator cells(state);
  try {
    // A few bytes can stand for millions of groups and pairs, which would only slow the search.
    Reader head(bytes);
    if (head.get<uint32_t>() > kSizeMax || head.get<uint32_t>() > kSizeMax) return 0;
    Reader in(bytes);
    cells.load(in);
  } catch (const Error&) {
    return 0;
  }
  Buffer out;
  cells.save(out);
  Reader in(out.share());
  expr::Accumulator sum(state);
  sum.load(in);
  sum.merge(cells);
  sum.settle();
  sum.subtract(cells);
  invariant(sum.finish().values == cells.finish().values, "the counts survive");
  return 0;
}
