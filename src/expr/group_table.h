// Numbering distinct keys.
#pragma once

#include <memory>

#include "column/runs.h"

namespace millrace::expr {

// Gives each distinct key a group id: 0, 1, 2... in order of first appearance. Equality is that of GROUP BY,
// so NULL equals NULL. With no key columns, every row is in group 0. Const calls may run on several threads.
class GroupTable {
 public:
  static constexpr uint32_t kNoGroup = ~uint32_t{0};

  explicit GroupTable(std::vector<Type> key_types);
  GroupTable(const GroupTable&);
  GroupTable(GroupTable&&) noexcept;
  GroupTable& operator=(GroupTable) noexcept;
  ~GroupTable();

  size_t size() const;

  // Sets `groups` to the id of each row, adding groups as needed. `keys` has just the key columns.
  void assign(const Batch& keys, Rows& groups);
  // Likewise; but if equal keys come in long runs, as in sorted data, returns those and leaves `groups`
  // alone.
  std::optional<Runs> assign_by_runs(const Batch& keys, Rows& groups);
  // As assign(), but gives kNoGroup for a key that is not there.
  void find(const Batch& keys, Rows& groups) const;

  // Row i is the key of group i. Cheap, and stays valid while the table grows.
  Batch keys() const;
  size_t memory_bytes() const;

 private:
  class Impl;

  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::expr
