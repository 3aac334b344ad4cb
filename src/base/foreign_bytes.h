// Bytes that name their layout, but say nothing of this cluster's: a backup, a client's input, or a witness,
// which outlives its cluster. Unlike from_stored(), reading them activates no layout.
#pragma once

#include "base/codec.h"

namespace millrace {

// Throws kUnsupported if a later release wrote them.
inline Reader foreign_reader(Bytes bytes) {
  if (!bytes.view().starts_with(kLayoutMark)) return Reader(std::move(bytes), 1);
  Reader in(std::move(bytes));
  in.view(kLayoutMark.size());
  const auto layout = in.get<uint32_t>();
  check_layout(layout);
  return Reader(in.bytes(in.remaining()), layout);
}

template <class T>
T from_foreign(Bytes bytes) {
  Reader in = foreign_reader(std::move(bytes));
  return decode<T>(in);
}

// In the layout that every cluster reads, so earlier releases, which do activate it, raise nothing.
template <class T>
Bytes to_foreign(const T& value) {
  Buffer out;
  out.append(kLayoutMark);
  out.put(kUnmarkedLayout);
  encode(out, value);
  return out.share();
}

}  // namespace millrace
