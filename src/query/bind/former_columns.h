// The columns that the system's own relations had in an earlier release. A stored view goes on seeing just
// those, or a `*` in it would move its later columns.
#pragma once

#include "query/bind/binder.h"

namespace millrace::query {

class FormerColumns {
 public:
  // The newest layouts of 0.5.0, of 0.4.0 and of 0.3.0, which brought plain views. Their views do not name
  // it.
  static constexpr std::array<uint32_t, 3> kUnnamedLayouts{6, 5, 2};

  explicit FormerColumns(uint32_t layout) : layout_(layout) {}

  // Given an aside_schema().
  void narrow_aside(Schema& columns);
  // Given all of the table's columns.
  void narrow(const VirtualTable& table, Query& rows);

  // Whether either has met a relation whose columns differed in a still earlier release.
  bool were_others_before() const { return were_others_before_; }

 private:
  uint32_t layout_;
  bool were_others_before_ = false;
};

}  // namespace millrace::query
