// What the operators of a fragment say about the table's own columns.
#pragma once

#include "expr/rewrite.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// Follows the table's columns through the operators, to see which of those keep to one partition, and which
// records they are sure to drop.
class Lineage {
 public:
  explicit Lineage(const TableScan& scan);

  const std::vector<expr::Bound>& bounds() const { return bounds_; }
  const std::optional<KeyList>& sought() const { return sought_; }
  bool drops_all() const { return drops_all_; }

  // Whether rows that agree in `keys` are always in the same partition.
  bool colocates(std::span<const Expr> keys) const;
  // Whether rows whose `keys` equal the other's are always in partitions with the same number.
  bool pairs_partitions(std::span<const Expr> keys, const Lineage& other,
                        std::span<const Expr> other_keys) const;
  // Whether the row that the lookup finds for a record is always in that record's partition.
  bool finds_in_partition(const Lookup& lookup) const;

  // Whether rows that are worse in `key` than some others may be left unread.
  std::optional<Fragment::Race> race_on(const Order& key) const;
  void follow(const Op& op);
  // The table's column that `value` just is, or else a number that none has.
  uint32_t origin(const Expr& value) const;

 private:
  static constexpr uint32_t kComputed = UINT32_MAX;

  void redefine(std::span<const Expr> values);
  void note_term(const Expr& term);
  void note_bound(expr::Bound bound);
  void follow_join(const Join& join);
  bool can_seek_by(const Expr& value) const;
  KeyList keys_of_alternatives(std::span<const Expr> alternatives) const;
  void note_keys(KeyList keys);

  partition::TableId table_;
  size_t partition_count_;
  std::vector<uint32_t> hash_key_;
  std::vector<uint32_t> key_;  // In the order by which components are sorted.
  std::vector<uint32_t> origins_;
  // Once rows have been gathered, dropping some earlier would change the others' results.
  bool gathered_ = false;
  std::set<uint32_t> never_null_;
  std::vector<expr::Bound> bounds_;
  std::map<uint32_t, std::vector<expr::Bound>> if_marked_;  // What holds where a join's mark is true.
  std::optional<KeyList> sought_;
  std::map<uint32_t, KeyList> sought_if_marked_;
  bool drops_all_ = false;
};

}  // namespace millrace::query
