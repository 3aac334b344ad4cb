// Decides when a reader stops to learn whether an undeclared field has become a column.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "format/readers/record_reader.h"

namespace millrace::format {

class NewFields {
 public:
  explicit NewFields(const ReadOptions& options) : options_(options) {}

  void note_input() { has_asked_ = false; }

  void note_undeclared(std::string_view name) {
    if (!options_.may_gain_columns || options_.syntax == Syntax::kCsv || options_.syntax == Syntax::kParquet)
      return;
    const bool is_usual =
        options_.open_column && (met_.size() >= kNamesMax || !met_.insert(absl::HashOf(name)).second);
    if (!is_usual && !std::exchange(has_asked_, true)) is_waiting_ = true;
  }

  bool is_waiting() const { return is_waiting_; }
  void resume() { is_waiting_ = false; }

 private:
  static constexpr size_t kNamesMax = 10'000;

  const ReadOptions& options_;
  bool has_asked_ = false;  // Since the last input came.
  bool is_waiting_ = false;
  absl::flat_hash_set<size_t> met_;  // Hashes of the names that went into the open column.
};

}  // namespace millrace::format
