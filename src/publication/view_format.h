// A view's rows as publications write them.
#pragma once

#include "window/definition/json_rows.h"
#include "window/service.h"

namespace millrace::publication {

// Immutable, and safe on any thread.
class ViewFormat {
 public:
  // Throws unless the view can be published.
  explicit ViewFormat(const window::ViewPtr& view) : ViewFormat(view, window::parse_plan(view->plan)) {}

  const window::ViewPtr& view() const { return view_; }
  const window::Windows& windows() const { return windows_; }
  Timestamp shown(Timestamp edge) const { return std::max(edge - windows_.spec().lag(), kBeginningOfTime); }

  // The members window_start and window_end of a JSON object.
  static std::string bounds_of(TimeRange window);
  // Likewise, `after` and `before`, between which these ends lie.
  static std::string around(TimeRange ends);
  void write_row(Buffer& out, const Batch& rows, size_t row) const { rows_.write_row(out, rows, row); }
  // A JSON object of `bounds` and the row's group. One group always has the same text.
  void write_key(Buffer& out, std::string_view bounds, const Batch& rows, size_t row) const;
  // Whether 0.5.0 gave some groups other keys, which were ambiguous.
  bool has_former_keys() const { return has_renamed_key_ || rows_.has_jsonb_key(); }

 private:
  struct KeyPart {
    std::string prefix;
    uint32_t column;
    format::ValueWriter writer;
    bool is_spelled;
  };

  ViewFormat(window::ViewPtr view, const window::ViewPlan& plan);

  window::ViewPtr view_;
  window::Windows windows_;
  window::JsonRows rows_;
  bool has_renamed_key_ = false;
  std::vector<KeyPart> key_;
};

std::string json_array_of(std::span<const std::string> texts);
// JSON without the zeros that end its numbers' fractions, by which equal values could differ.
std::string without_trailing_zeros(std::string_view json);

}  // namespace millrace::publication
