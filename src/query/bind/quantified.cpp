// x op ANY (array) and x op ALL (array). Arrays are no values here, so the elements must be known when the
// statement is bound: as ARRAY[...], as a literal such as '{1,2}', or as a parameter.
#include "format/array.h"
#include "query/bind/arrays.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// Nothing for a NULL array.
using Elements = std::optional<std::vector<Expr>>;

Elements elements_of(const Expr& literal) {
  if (literal.is_null()) return std::nullopt;
  refuse_if(literal.type != expr::kText, "ANY or ALL over a value that is no array");
  std::vector<Expr> elements;
  for (const format::ArrayElement& element : format::parse_array(*literal.value))
    elements.push_back(element ? expr::literal(*element) : expr::null());
  return elements;
}

// `type` is that of the elements if the statement says so, and `tested` the type to assume otherwise.
Elements bind_array_parameter(Level& level, const Node& node, std::optional<Type>& type, Type tested) {
  Environment& environment = level.binder.environment;
  const Expr value = bind_expr(level, node, {"ANY"});
  const uint32_t index = node.param_ref->number - 1;
  const Type element =
      environment.array_parameters.try_emplace(index, type.value_or(Type{tested.id})).first->second;
  if (!type) type = element;
  if (environment.parameters) return elements_of(value);
  environment.parameter_types[index] = expr::kText;
  return std::vector{expr::null()};
}

}  // namespace

Elements bind_array(Level& level, const Node& node, Type tested, Clause clause) {
  const Node* array = &node;
  std::optional<Type> type;
  if (is(array, PG_QUERY__NODE__NODE_TYPE_CAST)) {
    type = element_type_of(*array->type_cast->type_name);
    array = array->type_cast->arg;
    refuse_if(!type, "ANY or ALL over a value that is no array");
  }
  Elements elements;
  if (is(array, PG_QUERY__NODE__NODE_A_ARRAY_EXPR)) {
    elements = bind_exprs(level, MILLRACE_LIST(*array->a_array_expr, elements), clause);
    if (!type && !std::ranges::all_of(*elements, &Expr::untyped))
      type = Type{expr::common_type(*elements, "ARRAY").id};
  } else if (is(array, PG_QUERY__NODE__NODE_PARAM_REF)) {
    elements = bind_array_parameter(level, *array, type, tested);
  } else {
    const bool lists_schemas =
        is(array, PG_QUERY__NODE__NODE_FUNC_CALL) && column_name_for(*array) == "current_schemas";
    refuse_if(!is(array, PG_QUERY__NODE__NODE_A_CONST) && !lists_schemas,
              "ANY or ALL over anything but ARRAY[...], a literal, a parameter or a subquery");
    elements = elements_of(bind_expr(level, *array, clause));
  }
  if (elements && type) {
    for (Expr& element : *elements) element = expr::cast(std::move(element), *type, level.context());
  }
  return elements;
}

Expr bind_quantified(Level& level, const PgQuery__AExpr& operation, Clause clause) {
  const std::string name = builtin_name(MILLRACE_LIST(operation, name));
  const bool for_all = operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL;
  Expr tested = bind_expr(level, *operation.lexpr, clause);
  Elements elements = bind_array(level, *operation.rexpr, tested.type, clause);
  if (!elements) return expr::null(expr::kBoolean);
  for (const Expr& element : *elements) level.binder.infer_parameters(element);
  if (elements->empty()) return expr::boolean(for_all);
  level.binder.note_copy(elements->size());
  // Unlike the values of IN, the elements do not take the type real from what they are compared with.
  const Expr& first = elements->front();
  if (tested.type == expr::kReal && !first.untyped && first.type != expr::kReal)
    tested = expr::cast(std::move(tested), expr::kDouble);
  if (name == (for_all ? "<>" : "=")) {
    elements->insert(elements->begin(), tested);
    Expr found = level.call("in", std::move(*elements));
    return for_all ? level.call("not", {std::move(found)}) : found;
  }
  for (Expr& element : *elements) {
    level.binder.note_copy(tested);
    element = level.call(name, {tested, std::move(element)});
    level.binder.note_call(element);
  }
  return level.call(for_all ? "and" : "or", std::move(*elements));
}

}  // namespace millrace::query
