// Reading libpg_query's parse trees.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "column/type.h"

namespace millrace::query {

using Node = PgQuery__Node;
using Nodes = std::span<Node* const>;

// A repeated field of a parse node, which C spells as a pointer and a count.
#define MILLRACE_LIST(message, field) ::millrace::query::Nodes((message).field, (message).n_##field)

inline bool is(const Node* node, PgQuery__Node__NodeCase kind) { return node && node->node_case == kind; }

// The items of a List node.
Nodes items_of(const Node& list);
// The values of String nodes.
std::vector<std::string> strings_of(Nodes nodes);
// The name of a function, operator or type. It may be qualified by pg_catalog, and by no other schema.
std::string builtin_name(Nodes qualified_name);

// With quotes, unless SQL reads it the same without.
std::string quote_name(std::string_view name);

// Calls `visit` for each message directly inside one.
void for_each_child(const ProtobufCMessage& tree, const std::function<void(const ProtobufCMessage&)>& visit);

// How often a statement, or a part of one, names each relation without a schema. A name that an
// expression gives, which may be any, counts under kComputedName.
inline constexpr const char* kComputedName = "";
std::map<std::string, size_t> count_mentions(const ProtobufCMessage& tree);

// Equal for expressions that are written alike, whatever columns they name. Empty for a bare column.
std::string spelling_of(const ProtobufCMessage& tree);

// The kind of a node in words, such as "grouping set".
std::string describe(const Node& node);

// A number, string, boolean or bare word as text, as in an option's value or SET.
std::string literal_text(const Node& node);

struct Option {
  std::string name;
  std::optional<std::string> value;
};

// The DefElem nodes of a WITH clause. Throws if a name repeats.
std::vector<Option> options_of(Nodes definitions);

Type type_of(const PgQuery__TypeName& name);
// The n of varchar(n), which is text with a limit. type_of() refuses that type, lest the limit be lost.
std::optional<uint32_t> length_of(const PgQuery__TypeName& name);
// Nothing unless it names an array.
std::optional<Type> element_type_of(const PgQuery__TypeName& name);

// The name that PostgreSQL gives a result column that has no alias.
std::string column_name_for(const Node& value);

}  // namespace millrace::query
