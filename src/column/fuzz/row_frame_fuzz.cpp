// Any bytes either fail a frame's check, or are read alike row by row, all at once, and when packed anew.
#include <algorithm>

#include "column/frame_writer.h"
#include "column/kernels.h"
#include "column/row_frame.h"

using namespace millrace;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::vector<Type> types;
  std::vector<RowFrame> frames;
  const Bytes bytes = Bytes::copy_of({reinterpret_cast<const char*>(data), size});
  try {
    Reader in(bytes);
    types = decode<std::vector<Type>>(in);
    if (types.size() > 16 || !std::ranges::all_of(types, &Type::valid)) return 0;
    frames = RowFrame::all_in(in.view(in.remaining()));
    std::vector<uint8_t> nulls(types.size());
    for (const RowFrame& frame : frames) {
      if (frame.rows() > 1024) return 0;  // A leader bounds the rows first too.
      frame.check(types, nulls);
    }
  } catch (const Error&) {
    return 0;
  }
  const Batch all = unpack_frames(frames, types);
  FrameWriter writer(all);
  BorrowedRow loaded;
  for (uint32_t done = 0; const RowFrame& frame : frames) {
    for (size_t row = 0; row < frame.rows(); ++row, ++done) {
      Buffer anew;
      writer.write(Rows{done}, anew);
      const Batch again = unpack_frames(RowFrame::all_in(anew.view()), types);
      frame.load(row, types, loaded);
      for (size_t i = 0; i < types.size(); ++i) {
        invariant(identical_values(all.columns[i], done, loaded.as_batch(types).columns[i], 0),
                  "readers agree");
        invariant(identical_values(all.columns[i], done, again.columns[i], 0), "values survive");
      }
    }
  }
  return 0;
}
