// What the sessions of all nodes are doing: pg_stat_activity, and stopping them.
#pragma once

#include <set>

#include "base/rpc.h"
#include "query/session.h"

namespace millrace::query {

struct Engine;

// Of one session.
struct Activity {
  // Random, so that it says nothing of the node, and no other node need be asked for one.
  int32_t pid = 0;
  std::optional<uint32_t> cancel_key;  // See Session::set_cancel_key().
  Timestamp connected_at;
  bool active = false;
  Timestamp changed_at;  // When `active` last did.
  std::optional<Timestamp> query_started_at;
  std::string query;  // The start of the latest, without its secrets.

  void start(const Statement& statement, Timestamp now);
};

// Just its first words, if it may have a password.
std::string_view text_without_secrets(const Statement& statement);

void serve_activity(Engine& engine);

// On the nodes that answer.
Task<size_t> count_sessions(Engine& engine, std::string user);

// As Service::cancel().
Task<> cancel_by_key(Engine& engine, int32_t pid, uint32_t key);

// Returns those of `pids` that were found. Throws if one is another user's, unless `asker` is an
// administrator.
Task<std::set<int32_t>> interrupt_sessions(Session::State& asker, std::set<int32_t> pids,
                                           Session::Interrupt how);

}  // namespace millrace::query
