// A table's or materialized view's row policies, as the catalog stores them. row_security.h has their rules.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

namespace millrace::catalog {

// The expression of a policy's USING. It has its columns by position, so no rename concerns it.
struct RowCondition {
  // Its SQL is the first text, the name of the first column, the second text, and so on.
  std::vector<std::string> texts;
  std::vector<uint32_t> columns;
  // Of the session that gave it. A reader's own must not change what it means.
  std::string zone;
  std::string date_style;
  bool is_true = false;         // It is just that constant.
  bool asks_for_roles = false;  // It calls pg_has_role.

  auto operator<=>(const RowCondition&) const = default;
};

struct Policy {
  std::string name;
  bool is_restrictive = false;
  bool is_only_for_select = false;  // Otherwise it was given FOR ALL, which means the same.
  std::set<std::string> roles;      // Empty for PUBLIC.
  RowCondition condition;

  bool operator==(const Policy&) const = default;
};

struct RowSecurity {
  bool is_enabled = false;
  bool is_forced = false;  // It holds for the relation's owners too.
  std::map<std::string, std::shared_ptr<const Policy>, std::less<>> policies;

  bool is_unused() const { return !is_enabled && !is_forced && policies.empty(); }
};

// What one user may see of a relation: the rows that meet any permissive condition and all restrictive ones.
struct Restriction {
  uint32_t relation = 0;
  std::string user;
  std::set<RowCondition> permissive;
  std::set<RowCondition> restrictive;

  auto operator<=>(const Restriction&) const = default;
};

// All that decides which rows a query or a subscription gets.
struct Restrictions {
  std::set<Restriction> each;
  std::set<std::string> roles;  // The reader's, if a condition asks for them.

  bool operator==(const Restrictions&) const = default;
};

}  // namespace millrace::catalog
