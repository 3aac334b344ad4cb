// The event times of a request's rows that have no outcome yet.
#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "column/column.h"

namespace millrace::feed {

class PendingRows {
 public:
  // The rows are pending while the result lives.
  [[nodiscard]] std::shared_ptr<void> add(Column event_times);
  // The same for rows that may have any of these times.
  [[nodiscard]] std::shared_ptr<void> add(TimeRange times);
  // From the earliest row that is not before `watermark` to just past the latest. Empty if there is none.
  std::optional<TimeRange> span_from(Timestamp watermark);

 private:
  struct Part {
    Column event_times;
    // What span_from() last found. It holds until the watermark passes its beginning.
    std::optional<TimeRange> span;
    bool has_only_span = false;
  };

  std::shared_ptr<void> keep(Part part);

  std::vector<std::weak_ptr<Part>> parts_;
};

}  // namespace millrace::feed
