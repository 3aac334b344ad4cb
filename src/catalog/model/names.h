// The names of relations.
//
// The catalog knows a relation by one text, its key: `readings` in the schema public, and `grid.readings` in
// any other. A part that has a dot, or begins with a double quote, is quoted as in SQL. Case counts, with or
// without quotes. Messages, system views and the audit log show keys, and HTTP and the commands take them.
//
// Before layout 8 there is only public, and a key is the name as it is.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

inline constexpr std::string_view kAmbiguousName = "42P09";

struct QualifiedName {
  // With a dot between the parts, and no quotes.
  std::string text() const { return schema.empty() ? name : schema + "." + name; }

  std::string schema;  // Empty if none was given.
  std::string name;

  bool operator==(const QualifiedName&) const = default;
};

// A name without a schema is taken to be in public.
std::string key_of(const State& state, const QualifiedName& name);
QualifiedName parts_of(const State& state, std::string_view key);
// The key of a relation in the same schema, whose name has this ending added.
std::string with_suffix(const State& state, std::string_view key, std::string_view suffix);

// Reads `name` or `schema.name`, as a user gives it outside SQL's own syntax. Any other text is one name. So
// is that of a relation from before schemas, which its senders still give without quotes. Throws if such a
// text could mean two relations.
QualifiedName parse_name(const State& state, std::string_view text);
// The key for such a text, where there is no search path. See check_bare_name() too.
std::string key_named(const State& state, std::string_view text);

}  // namespace millrace::catalog
