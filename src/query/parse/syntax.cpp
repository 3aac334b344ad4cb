#include "query/parse/syntax.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <pg_query.h>

#include <map>

#include <utility>

#include "expr/new_types.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

Type numeric_type(Nodes modifiers) {
  if (modifiers.empty()) return {TypeId::kNumeric};
  std::vector<int> numbers;
  for (const Node* modifier : modifiers) {
    if (!is(modifier, PG_QUERY__NODE__NODE_A_CONST) ||
        modifier->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL || numbers.size() == 2) {
      throw Error(sqlstate::kInvalidParameter, "invalid NUMERIC type modifier");
    }
    numbers.push_back(modifier->a_const->ival->ival);
  }
  numbers.resize(2);
  if (numbers[0] < 1) throw Error(sqlstate::kInvalidParameter, "NUMERIC precision must be at least 1");
  refuse_if(numbers[0] > 38, "numeric with a precision above 38");
  refuse_if(numbers[1] < 0 || numbers[1] > numbers[0], "numeric with a scale outside 0 to its precision");
  return {TypeId::kNumeric, static_cast<uint8_t>(numbers[0]), static_cast<uint8_t>(numbers[1])};
}

std::string last_string(Nodes nodes) {
  return is(nodes.back(), PG_QUERY__NODE__NODE_STRING) ? nodes.back()->string->sval : "";
}

// A name that an enclosing cast or CASE does not override. Empty if there is none.
std::string strong_name(const Node& value) {
  switch (value.node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return last_string(MILLRACE_LIST(*value.column_ref, fields));
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return last_string(MILLRACE_LIST(*value.func_call, funcname));
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return "grouping";
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return strong_name(*value.type_cast->arg);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return strong_name(*value.collate_clause->arg);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return strong_name(*value.a_indirection->arg);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return value.case_expr->defresult ? strong_name(*value.case_expr->defresult) : "";
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return "coalesce";
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return value.min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least";
    case PG_QUERY__NODE__NODE_A_EXPR:
      return value.a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF ? "nullif" : "";
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION: {
      const ProtobufCEnumValue* op = protobuf_c_enum_descriptor_get_value(
          &pg_query__sqlvalue_function_op__descriptor, value.sqlvalue_function->op);
      return absl::AsciiStrToLower(op->name + std::string_view("SVFOP_").size());
    }
    case PG_QUERY__NODE__NODE_SUB_LINK: {
      const PgQuery__SubLink& link = *value.sub_link;
      if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return "exists";
      const PgQuery__SelectStmt* select = link.subselect->select_stmt;
      while (select->larg) select = select->larg;
      if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK || select->n_target_list == 0)
        return "";
      const PgQuery__ResTarget& target = *select->target_list[0]->res_target;
      return *target.name ? target.name : column_name_for(*target.val);
    }
    default:
      return "";
  }
}

// The messages directly inside one, found through protobuf-c's description of its fields.
std::span<const ProtobufCMessage* const> children_in(const ProtobufCMessage& message,
                                                     const ProtobufCFieldDescriptor& field) {
  if (field.type != PROTOBUF_C_TYPE_MESSAGE) return {};
  const char* bytes = reinterpret_cast<const char*>(&message);
  const char* quantifier = bytes + field.quantifier_offset;
  if (field.label == PROTOBUF_C_LABEL_REPEATED) {
    return {*reinterpret_cast<const ProtobufCMessage* const* const*>(bytes + field.offset),
            *reinterpret_cast<const size_t*>(quantifier)};
  }
  const bool is_other_case = (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0 &&
                             *reinterpret_cast<const uint32_t*>(quantifier) != field.id;
  const auto* child = reinterpret_cast<const ProtobufCMessage* const*>(bytes + field.offset);
  return {child, is_other_case || *child == nullptr ? size_t{0} : size_t{1}};
}

// What HOP or TUMBLE reads, if that has no schema.
std::optional<std::string> table_of_windows(const PgQuery__FuncCall& call) {
  const std::string function = last_string(MILLRACE_LIST(call, funcname));
  if ((function != "hop" && function != "tumble") || call.n_args == 0) return std::nullopt;
  const Node* table = call.args[0];
  for (const Node* arg : MILLRACE_LIST(call, args)) {
    if (is(arg, PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) &&
        arg->named_arg_expr->name == std::string_view("table"))
      table = arg->named_arg_expr->arg;
  }
  if (is(table, PG_QUERY__NODE__NODE_A_CONST) && table->a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL)
    return literal_text(*table).contains('"') ? kComputedName : literal_text(*table);
  if (!is(table, PG_QUERY__NODE__NODE_COLUMN_REF)) return kComputedName;
  return table->column_ref->n_fields == 1 ? std::optional(column_name_for(*table)) : std::nullopt;
}

void add_mentions(const ProtobufCMessage& tree, std::map<std::string, size_t>& counts) {
  if (tree.descriptor == &pg_query__range_var__descriptor) {
    const auto& relation = reinterpret_cast<const PgQuery__RangeVar&>(tree);
    if (*relation.schemaname == 0) ++counts[relation.relname];
  } else if (tree.descriptor == &pg_query__func_call__descriptor) {
    if (const auto table = table_of_windows(reinterpret_cast<const PgQuery__FuncCall&>(tree)))
      ++counts[*table];
  }
  for_each_child(tree, [&](const ProtobufCMessage& child) { add_mentions(child, counts); });
}

// Whether it can stand for a name in every place.
bool is_unreserved(const std::string& word) {
  const PgQueryScanResult scan = pg_query_scan(word.c_str());
  PgQuery__ScanResult* const scanned =
      pg_query__scan_result__unpack(nullptr, scan.pbuf.len, reinterpret_cast<const uint8_t*>(scan.pbuf.data));
  const bool is_free = scanned != nullptr && scanned->n_tokens == 1 &&
                       scanned->tokens[0]->keyword_kind <= PG_QUERY__KEYWORD_KIND__UNRESERVED_KEYWORD;
  pg_query__scan_result__free_unpacked(scanned, nullptr);
  pg_query_free_scan_result(scan);
  return is_free;
}

}  // namespace

std::string quote_name(std::string_view name) {
  const auto is_plain = [](char letter) {
    return absl::ascii_islower(letter) || absl::ascii_isdigit(letter) || letter == '_';
  };
  std::string word(name);
  if (!word.empty() && !absl::ascii_isdigit(word.front()) && std::ranges::all_of(word, is_plain) &&
      is_unreserved(word))
    return word;
  return '"' + absl::StrReplaceAll(word, {{"\"", "\"\""}}) + '"';
}

void for_each_child(const ProtobufCMessage& tree, const std::function<void(const ProtobufCMessage&)>& visit) {
  for (const ProtobufCFieldDescriptor& field :
       std::span(tree.descriptor->fields, tree.descriptor->n_fields)) {
    for (const ProtobufCMessage* child : children_in(tree, field)) visit(*child);
  }
}

std::map<std::string, size_t> count_mentions(const ProtobufCMessage& tree) {
  std::map<std::string, size_t> counts;
  add_mentions(tree, counts);
  return counts;
}

std::string spelling_of(const ProtobufCMessage& tree) {
  if (tree.descriptor == &pg_query__node__descriptor &&
      is(reinterpret_cast<const Node*>(&tree), PG_QUERY__NODE__NODE_COLUMN_REF))
    return "";
  std::string spelling;
  for (const ProtobufCFieldDescriptor& field :
       std::span(tree.descriptor->fields, tree.descriptor->n_fields)) {
    const char* value = reinterpret_cast<const char*>(&tree) + field.offset;
    const bool is_number = field.type == PROTOBUF_C_TYPE_INT32 || field.type == PROTOBUF_C_TYPE_ENUM ||
                           field.type == PROTOBUF_C_TYPE_BOOL;
    if (is_number && field.name != std::string_view("location"))
      spelling += fmt::format("{} ", *reinterpret_cast<const int32_t*>(value));
    if (field.type == PROTOBUF_C_TYPE_STRING)
      spelling += fmt::format("{:?}", std::string_view(*reinterpret_cast<const char* const*>(value)));
    for (const ProtobufCMessage* child : children_in(tree, field))
      spelling += fmt::format("{}({})", field.id, spelling_of(*child));
  }
  return spelling;
}

Nodes items_of(const Node& list) { return MILLRACE_LIST(*list.list, items); }

std::vector<std::string> strings_of(Nodes nodes) {
  std::vector<std::string> strings;
  for (const Node* node : nodes) {
    if (!is(node, PG_QUERY__NODE__NODE_STRING))
      throw Error(code::kSyntax, "a name is expected, not {}", describe(*node));
    strings.emplace_back(node->string->sval);
  }
  return strings;
}

std::string builtin_name(Nodes qualified_name) {
  const std::vector<std::string> parts = strings_of(qualified_name);
  if (parts.size() > 1 && (parts.size() > 2 || parts.front() != "pg_catalog")) {
    unsupported(fmt::format("{}", fmt::join(parts, ".")));
  }
  return parts.back();
}

std::string describe(const Node& node) {
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field(&pg_query__node__descriptor, node.node_case);
  std::string words = field ? field->name : "nothing";
  if (words.starts_with("a_")) words.erase(0, 2);
  if (words.ends_with("_expr")) words += "ession";
  std::ranges::replace(words, '_', ' ');
  return words;
}

std::string literal_text(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_STRING:
      return node.string->sval;
    case PG_QUERY__NODE__NODE_INTEGER:
      return std::to_string(node.integer->ival);
    case PG_QUERY__NODE__NODE_FLOAT:
      return node.float_->fval;
    case PG_QUERY__NODE__NODE_BOOLEAN:
      return node.boolean->boolval ? "true" : "false";
    case PG_QUERY__NODE__NODE_TYPE_NAME:  // How the grammar reads a bare word in a WITH clause.
      return builtin_name(MILLRACE_LIST(*node.type_name, names));
    case PG_QUERY__NODE__NODE_A_CONST: {
      const PgQuery__AConst& value = *node.a_const;
      if (value.val_case == PG_QUERY__A__CONST__VAL_SVAL) return value.sval->sval;
      if (value.val_case == PG_QUERY__A__CONST__VAL_IVAL) return std::to_string(value.ival->ival);
      if (value.val_case == PG_QUERY__A__CONST__VAL_FVAL) return value.fval->fval;
      if (value.val_case == PG_QUERY__A__CONST__VAL_BOOLVAL) return value.boolval->boolval ? "true" : "false";
      unsupported("a bit string");
    }
    default:
      unsupported(fmt::format("a {} as a value here", describe(node)));
  }
}

std::vector<Option> options_of(Nodes definitions) {
  std::vector<Option> options;
  for (const Node* node : definitions) {
    const PgQuery__DefElem& definition = *node->def_elem;
    if (std::ranges::find(options, definition.defname, &Option::name) != options.end()) {
      throw Error(code::kSyntax, "option \"{}\" is given more than once", definition.defname);
    }
    refuse_if(definition.arg && (is(definition.arg, PG_QUERY__NODE__NODE_LIST) ||
                                 is(definition.arg, PG_QUERY__NODE__NODE_A_STAR)),
              fmt::format("option \"{}\"", definition.defname));
    options.push_back(
        {definition.defname, definition.arg ? std::optional(literal_text(*definition.arg)) : std::nullopt});
  }
  return options;
}

std::optional<Type> element_type_of(const PgQuery__TypeName& name) {
  PgQuery__TypeName element = name;
  return std::exchange(element.n_array_bounds, 0) > 0 ? std::optional(type_of(element)) : std::nullopt;
}

std::optional<uint32_t> length_of(const PgQuery__TypeName& name) {
  constexpr int kLengthMax = 10 << 20;
  if (name.n_typmods != 1 || name.n_array_bounds > 0 || builtin_name(MILLRACE_LIST(name, names)) != "varchar")
    return std::nullopt;
  const Node* given = name.typmods[0];
  const bool is_integer =
      is(given, PG_QUERY__NODE__NODE_A_CONST) && given->a_const->val_case == PG_QUERY__A__CONST__VAL_IVAL;
  const int length = is_integer ? given->a_const->ival->ival : 0;
  if (length < 1 || length > kLengthMax)
    throw Error(sqlstate::kInvalidParameter, "length for type varchar must be between 1 and {}", kLengthMax);
  return length;
}

Type type_of(const PgQuery__TypeName& name) {
  static const std::map<std::string_view, TypeId> kTypes{
      {"bool", TypeId::kBoolean},
      {"int2", TypeId::kSmallint},
      {"int4", TypeId::kInteger},
      {"int8", TypeId::kBigint},
      {"float4", TypeId::kReal},
      {"float8", TypeId::kDouble},
      {"text", TypeId::kText},
      {"varchar", TypeId::kText},
      {"name", TypeId::kText},
      {"uuid", TypeId::kUuid},
      {"jsonb", TypeId::kJsonb},
      {"date", TypeId::kDate},
      {"interval", TypeId::kInterval},
      {"timestamptz", TypeId::kTimestamp},
      {"timestamp", TypeId::kLocalTimestamp},
      {"time", TypeId::kTimeOfDay},
      {"bytea", TypeId::kBytes},
  };
  const std::string word = builtin_name(MILLRACE_LIST(name, names));
  refuse_if(name.n_array_bounds > 0, "an array type");
  if (word == "numeric") return numeric_type(MILLRACE_LIST(name, typmods));
  const auto found = kTypes.find(word);
  if (found == kTypes.end()) unsupported(fmt::format("type \"{}\"", word));
  if (name.n_typmods > 0) unsupported(fmt::format("type \"{}\" with a length or precision", word));
  return expr::available({found->second});
}

std::string column_name_for(const Node& value) {
  if (std::string name = strong_name(value); !name.empty()) return name;
  if (is(&value, PG_QUERY__NODE__NODE_TYPE_CAST))
    return last_string(MILLRACE_LIST(*value.type_cast->type_name, names));
  return is(&value, PG_QUERY__NODE__NODE_CASE_EXPR) ? "case" : "?column?";
}

}  // namespace millrace::query
