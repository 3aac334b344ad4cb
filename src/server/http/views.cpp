// GET /v1/views

#include "expr/rewrite.h"
#include "format/print.h"
#include "server/http/call.h"
#include "window/definition/plan.h"

namespace millrace::server::http {
namespace {

std::string_view role_of(const expr::Expr& output, const window::ViewPlan& plan) {
  const std::set<uint32_t> used = expr::columns_used(output);
  if (used.empty()) return "key";
  if (*used.rbegin() < window::ViewPlan::kFirstKey) return "window";
  return *used.rbegin() < window::ViewPlan::kFirstKey + plan.keys.size() ? "key" : "aggregate";
}

// A column that uses no aggregate stays the same from one revision of a row to the next.
std::string describe_columns(const catalog::ViewDef& view, const window::ViewPlan& plan) {
  std::string json;
  for (size_t index = 0; const Field& column : view.columns) {
    const std::string_view role = role_of(plan.outputs[index++], plan);
    json += fmt::format(R"({}{{"name":{},"type":"{}","role":"{}","identifies_group":{}}})",
                        json.empty() ? "" : ",", format::to_json_string(column.name), column.type.name(),
                        role, role != "aggregate");
  }
  return json;
}

std::string describe(const catalog::ViewDef& view, const window::ViewPlan& plan,
                     const catalog::State& state) {
  using Seconds = std::chrono::duration<double>;
  return fmt::format(R"({{"name":{},"id":"{:x}-{}","query_id":{},"table":{},)"
                     R"("size_seconds":{},"slide_seconds":{},"shows_groups":{},"columns":[{}]}})",
                     format::to_json_string(view.name), state.cluster, view.id, view.plan_id(),
                     format::to_json_string(catalog::find(state.tables, view.table)->name),
                     Seconds(plan.window.size).count(), Seconds(plan.window.slide).count(),
                     shows_groups(plan), describe_columns(view, plan));
}

std::string describe_all(const catalog::State& state, const std::string& user) {
  std::string json;
  for (const auto& [name, view] : state.views) {
    if (!state.allows(user, Right::kRead, view->id)) continue;
    if (const std::optional<window::ViewPlan> plan = window::try_parse_plan(view->plan))
      json += (json.empty() ? "" : ",") + describe(*view, *plan, state);
  }
  return fmt::format("{{\"views\":[{}]}}\n", json);
}

}  // namespace

Task<> get_views(const Call& call) {
  const std::shared_ptr<const catalog::State> state = call.services.catalog.state();
  const std::string tag = fmt::format(R"("{:x}-{}-{:x}")", state->cluster, state->version,
                                      std::hash<std::string>()(call.login.user));
  Response response{.headers = fmt::format("ETag: {}\r\n", tag)};
  if (call.request.header("if-none-match") == tag) {
    response.status = 304;
    co_return co_await call.connection.respond(response, "");
  }
  const std::string json =
      co_await offload(call.services.runtime, Priority::kScan,
                       [state, user = call.login.user] { return describe_all(*state, user); });
  co_await call.connection.respond(response, json);
}

}  // namespace millrace::server::http
