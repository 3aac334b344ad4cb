// Finds the records that a pane set wants, and their classes.
#pragma once

#include "window/sharing/classifier.h"

namespace millrace::window {

// Immutable, and safe on any thread.
class Selector {
 public:
  struct Selected {
    std::optional<Rows> rows;  // Nothing stands for all of them.
    Column classes;            // Of those rows, if there are several classes.
  };

  Selector(const Terms& filter, const Classes& classes);

  // What every wanted record satisfies: the filter, and what the classes add to it.
  const Terms& terms() const { return terms_; }

  // Throws what the filter throws.
  Selected select(expr::Worksheet& sheet) const;
  // Likewise among some rows, sharing nothing. Only for a set without classes.
  Rows filter(const Batch& batch, expr::Selection rows) const { return evaluator_.filter(batch, rows); }

 private:
  // How to tell one class from the others: its records pass these choices, and fail those.
  struct Signature {
    std::vector<uint32_t> passed;
    std::vector<uint32_t> failed;
  };

  static Signature signature_of(uint32_t id, std::span<const ClassMask> accepted);
  Selected select_by_choices(expr::Worksheet& sheet, Bitmap wanted) const;

  uint32_t class_count_;
  // The choices are tested on the whole batch, and the classifier on what the terms leave. Costs are for a
  // record.
  std::vector<expr::Condition> choices_;  // What is left of the views' filters.
  size_t choices_cost_ = 0;
  std::optional<Classifier> classifier_;
  size_t classifier_cost_;
  std::vector<Signature> signatures_;  // By class, if there are choices.
  Terms terms_;
  expr::Condition condition_;
  expr::Evaluator evaluator_;
};

}  // namespace millrace::window
