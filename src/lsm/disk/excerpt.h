// A component's rows of one stretch of time, in memory.
//
// Records that are sent again come in order of time, but are stored in order of key. So each search for a few
// thousand of them would read the whole component, and the next would read it again.
#pragma once

#include "column/narrow.h"
#include "lsm/disk/component.h"

namespace millrace::lsm {

// Immutable, so any thread may read it.
struct Excerpt {
  // About as long a stretch from `begin` on as `bytes` can hold.
  static TimeRange stretch_from(Timestamp begin, const ComponentInfo& info, const Shape& shape, size_t bytes);
  // Nothing if it would take far more than `bytes`. Throws as ComponentReader does.
  static std::optional<Excerpt> read(const ComponentPtr& component, const Shape& shape, TimeRange time,
                                     size_t bytes);
  static Cache::Key place_of(const Component& component) {
    return {component.info.file, Component::kExcerptPlace};
  }

  Batch take(RowSpan rows) const;
  size_t memory_bytes() const;

  TimeRange time;
  Batch keys;  // The sort columns, in order.
  std::vector<NarrowColumn> columns;
};

}  // namespace millrace::lsm
