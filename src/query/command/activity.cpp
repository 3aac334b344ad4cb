#include "query/command/activity.h"

#include "column/builder.h"
#include "format/printable.h"
#include "query/command/activity_messages.h"
#include "query/command/command.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// It is read most when things are broken.
constexpr Duration kPatience = 1500ms;
constexpr size_t kQueryBytesMax = 1024;

Asker asker_of(const catalog::State& state, const std::string& user) {
  return state.allows(user, Right::kAdmin) ? Asker() : user;
}

std::string user_of(const SessionState& session) {
  const catalog::State& state = *session.engine.catalog.state();
  const auto user = catalog::find(state.users, session.login.user);
  return !state.requires_login() || (user && user->incarnation == session.login.incarnation)
             ? session.login.user
             : "";
}

std::string state_of(const SessionState& session) {
  if (session.activity.active) return "active";
  if (!session.block) return "idle";
  return session.block->health == SessionState::Block::Health::kAborted ? "idle in transaction (aborted)"
                                                                        : "idle in transaction";
}

Task<ListSessions::Reply> answer(Engine& engine, ListSessions request) {
  ListSessions::Reply rows;
  for (const auto& [pid, session] : engine.sessions) {
    std::string user = user_of(*session);
    if (request.asker && request.asker != user) continue;
    rows.push_back({session->activity, std::move(user), session->settings.show("application_name"),
                    state_of(*session),
                    session->block ? std::optional(session->current->began) : std::nullopt});
  }
  co_return rows;
}

Task<InterruptSessions::Reply> answer(Engine& engine, InterruptSessions request) {
  InterruptSessions::Reply found;
  for (const int32_t pid : request.pids) {
    const auto session = engine.sessions.find(pid);
    if (session == engine.sessions.end()) continue;
    found[pid] = !request.asker || request.asker == user_of(*session->second);
    if (found[pid]) session->second->interrupt(request.how);
  }
  co_return found;
}

Task<bool> answer(Engine& engine, CancelByKey request) {
  const auto session = engine.sessions.find(request.pid);
  if (session == engine.sessions.end() || session->second->activity.cancel_key != request.key)
    co_return false;
  session->second->interrupt(Session::Interrupt::kCancel);
  co_return true;
}

template <class Request>
Task<std::map<Address, Result<typename Request::Reply>>> ask_all(Engine& engine, Request request) {
  const std::shared_ptr<const catalog::State> state = engine.catalog.state();
  std::map<Address, Result<typename Request::Reply>> replies;
  const auto ask = [&](size_t node) -> Task<> {
    const Address& address = state->nodes[node].address;
    replies.emplace(address, co_await engine.rpc.call(address, request, kPatience));
  };
  co_await for_each_index(engine.runtime(), state->nodes.size(), state->nodes.size(), ask);
  co_return replies;
}

const Schema& columns() {
  using namespace expr;
  static const Schema kColumns{{"datname", kText},
                               {"pid", kInteger},
                               {"usename", kText},
                               {"application_name", kText},
                               {"backend_start", kTimestamp},
                               {"xact_start", kTimestamp},
                               {"query_start", kTimestamp},
                               {"state_change", kTimestamp},
                               {"state", kText},
                               {"query", kText},
                               {"backend_type", kText},
                               {"node", kText}};
  return kColumns;
}

void append(const ListedSession& row, const Address& node, BatchBuilder& out) {
  const auto time = [](std::optional<Timestamp> value) {
    return value ? expr::constant(expr::kTimestamp, micros(*value)) : expr::null(expr::kTimestamp);
  };
  const Activity& activity = row.activity;
  const std::array values{
      expr::text("millrace"),
      expr::constant(expr::kInteger, activity.pid),
      row.user.empty() ? expr::null(expr::kText) : expr::text(row.user),
      expr::text(row.application),
      time(activity.connected_at),
      time(row.block_began_at || !activity.active ? row.block_began_at : activity.changed_at),
      time(activity.query_started_at),
      time(activity.changed_at),
      expr::text(row.state),
      expr::text(activity.query),
      expr::text("client backend"),
      expr::text(node)};
  for (size_t i = 0; i < values.size(); ++i) out[i].append(expr::repeat(values[i]), 0, 1);
}

Task<Batch> list_sessions(Engine& engine, Asker asker) {
  auto replies = co_await ask_all(engine, ListSessions{std::move(asker)});
  co_return co_await offload(engine.runtime(), Priority::kScan, [replies = std::move(replies)] {
    BatchBuilder rows(types_of(columns()));
    for (const auto& [node, reply] : replies) {
      for (const ListedSession& row : reply ? std::span(*reply) : std::span<const ListedSession>())
        append(row, node, rows);
    }
    return rows.view();
  });
}

}  // namespace

void Activity::start(const Statement& statement, Timestamp now) {
  if (!std::exchange(active, true)) changed_at = now;
  query_started_at = now;
  query = format::whole_characters(text_without_secrets(statement), kQueryBytesMax);
}

std::string_view text_without_secrets(const Statement& statement) {
  switch (statement.tree().node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return "CREATE USER ...";
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return "ALTER USER ...";
    case PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT:
      return "CREATE SUBSCRIPTION ...";
    case PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT:
      return "ALTER SUBSCRIPTION ...";
    case PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT:
      return "CREATE PUBLICATION ...";
    case PG_QUERY__NODE__NODE_ALTER_PUBLICATION_STMT:
      return "ALTER PUBLICATION ...";
    default:
      return statement.text();
  }
}

void serve_activity(Engine& engine) {
  const auto serve = [&engine](const Caller&, auto request) { return answer(engine, std::move(request)); };
  engine.handlers.push_back(engine.rpc.serve<ListSessions>(serve));
  engine.handlers.push_back(engine.rpc.serve<InterruptSessions>(serve));
  engine.handlers.push_back(engine.rpc.serve<CancelByKey>(serve));
  engine.virtual_tables.push_back(
      {"pg_catalog", "pg_stat_activity", columns(), [&engine](const Viewer& viewer) {
         return list_sessions(engine, asker_of(*viewer.catalog, viewer.user));
       }});
}

Task<size_t> count_sessions(Engine& engine, std::string user) {
  size_t count = 0;
  for (const auto& [node, reply] : co_await ask_all(engine, ListSessions{std::move(user)}))
    count += reply ? reply->size() : 0;
  co_return count;
}

Task<> cancel_by_key(Engine& engine, int32_t pid, uint32_t key) {
  const CancelByKey request{pid, key};
  if (!co_await answer(engine, request)) co_await ask_all(engine, request);
}

Task<std::set<int32_t>> interrupt_sessions(Session::State& asker, std::set<int32_t> pids,
                                           Session::Interrupt how) {
  Engine& engine = asker.engine;
  const auto replies = co_await ask_all(
      engine, InterruptSessions{asker_of(*engine.catalog.state(), asker.login.user), pids, how});
  std::set<int32_t> found;
  for (const auto& [node, reply] : replies) {
    for (const auto& [pid, allowed] : reply.value_or(InterruptSessions::Reply())) {
      if (!allowed)
        throw Error(sqlstate::kNotAllowed, "permission denied: session {} is another user's", pid);
      found.insert(pid);
    }
  }
  for (const int32_t pid : pids) {
    if (!found.contains(pid))
      asker.warn(Error(code::kWarning, "no node that answered has a session with PID {}", pid));
  }
  co_return found;
}

}  // namespace millrace::query
