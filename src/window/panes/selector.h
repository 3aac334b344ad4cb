// Finds the records that a pane set wants, and their classes.
#pragma once

#include "window/panes/classifier.h"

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
  // Likewise among a few rows. Only for a set without classes.
  Rows filter(const Batch& batch, RowSpan rows) const { return evaluator_.filter(batch, rows); }

 private:
  // One view's share of the records.
  struct Choice {
    expr::Condition condition;
    ClassMask classes;
  };

  Selected select_by_choices(expr::Worksheet& sheet, Bitmap wanted) const;

  uint32_t class_count_;
  // A set that has classes uses one of these two.
  std::vector<Choice> choices_;
  std::optional<Classifier> classifier_;
  Terms terms_;
  expr::Condition condition_;
  expr::Evaluator evaluator_;
};

}  // namespace millrace::window
