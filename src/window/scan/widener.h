// The one step that joins records to dimensions for views.
#pragma once

#include "expr/evaluator.h"
#include "lsm/snapshot.h"
#include "partition/table/dimension.h"
#include "window/scan/inputs.h"

namespace millrace::window {

// Turns stored records into a scan's inputs. It looks each record up once for each distinct join, however
// many sets use that. Use it on one thread at a time.
class Widener {
 public:
  // `inputs` ascend, and `attributes` has the odd ones. If it `is_limited`, it gives up a join whose keys
  // take too long to compute.
  Widener(std::vector<uint32_t> inputs, const NumberedAttributes& attributes, bool is_limited);

  const std::vector<uint32_t>& inputs() const { return inputs_; }
  // Those of the table that widen() takes, in order.
  const std::vector<uint32_t>& columns() const { return columns_; }
  std::vector<Type> input_types(std::span<const Type> table) const;

  // The records are of the partition that has `dimensions`. Throws kUnavailable if those lack one.
  Batch widen(Batch records, const partition::Dimensions& dimensions);
  // The widener must outlive the result.
  std::unique_ptr<lsm::Cursor> widen(std::unique_ptr<lsm::Cursor> records, partition::Dimensions dimensions);

  bool has_given_up_any() const { return !given_up_places_.empty(); }
  // Whether some of these have been wrong, because their join was given up.
  bool has_given_up(const NumberedAttributes& attributes) const;

 private:
  // It adds columns to the records, whose places follow the stored ones.
  struct Step {
    DimensionJoin join;
    expr::Projection keys_and_time;
    bool can_fail = false;
    std::set<uint32_t> used_places;
    std::map<uint32_t, uint32_t> places;  // By Attribute::column.
  };

  uint32_t place_of(const expr::Expr& column_or_attribute);
  std::optional<Batch> compute_keys(const Step& step, const Batch& records) const;
  void look_up(const Step& step, const partition::Dimensions& dimensions, Batch& records);

  std::vector<uint32_t> inputs_;
  std::vector<uint32_t> columns_;
  bool is_limited_;
  std::vector<Step> steps_;  // Each comes after those whose attributes it uses.
  std::vector<Type> added_types_;
  std::vector<uint32_t> input_places_;
  std::set<uint32_t> given_up_places_;
};

}  // namespace millrace::window
