// Applying a tree's tombstones and erasure rules to its components.
#pragma once

#include "lsm/disk/component.h"
#include "lsm/memory/recent_tombstones.h"

namespace millrace::lsm {

// All of a tree's tombstones and rules at one position. Immutable.
struct Tombstones {
  // False if every row of the component is visible. It reads nothing.
  bool may_hide(const ComponentInfo& records) const;

  std::shared_ptr<const TombstoneView> recent = std::make_shared<TombstoneView>();
  std::shared_ptr<const Components> stored = std::make_shared<Components>();
};

// Reads a component of tombstones. Throws as ComponentReader does.
class TombstoneReader {
 public:
  explicit TombstoneReader(ComponentPtr component) : reader_(std::move(component)) {}

  void visit(const KeyRange& range, const TombstoneRun::Visit& visit);

 private:
  const TombstoneRun& block(const Index& page, size_t number);

  ComponentReader reader_;
  std::optional<TombstoneRun> last_block_;
  uint64_t last_offset_ = 0;
  size_t last_row_ = 0;  // At which a range began.
};

// Finds the rows of a component that are hidden. Use it on one thread at a time. Throws as ComponentReader
// does.
class HiddenInComponent {
 public:
  HiddenInComponent(const Tombstones& tombstones, const ComponentInfo& records);

  // Of a block with these sort columns, in order.
  Rows among(const Batch& keys, const ReadColumn& read);
  // Likewise, but it reads the keys only if a tombstone or a rule falls among them.
  Rows in_block(ComponentReader& reader, const Shape& shape, size_t page, size_t block);
  // The rows that rules cover. They are not hidden if the rules blank.
  Rows erased_in(ComponentReader& reader, const Shape& shape, const Index& page, size_t block) const;
  uint64_t count(ComponentReader& reader, const Shape& shape);
  // Whether any row is hidden or blanked.
  bool changes_any(ComponentReader& reader, const Shape& shape);

 private:
  Rows within(const KeyRange& range, const std::function<Batch()>& read_keys);

  std::shared_ptr<const TombstoneView> recent_;
  std::vector<size_t> last_rows_;  // Of each of its runs: that at which the last block began.
  std::vector<TombstoneReader> stored_;
  Position applied_;
};

}  // namespace millrace::lsm
