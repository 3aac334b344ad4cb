// Any bytes either are refused, or load as exact sums of doubles that are the same once saved and loaded
// again.
#include "expr/states/saved_sums.h"

using namespace millrace;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::vector<Int128> sums;
  try {
    Reader in(Bytes::copy_of({reinterpret_cast<const char*>(data), size}));
    expr::load_sums(in, sums);
  } catch (const Error&) {
    return 0;
  }
  Buffer out;
  expr::save_sums(out, sums);
  Reader in(out.share());
  std::vector<Int128> again;
  expr::load_sums(in, again);
  invariant(again == sums, "the sums survive");
  return 0;
}
