#include "query/command/session_audit.h"

#include "audit/log.h"
#include "base/client_event.h"
#include "catalog/access/denial.h"
#include "query/bind/binder.h"
#include "query/command/audited_actions.h"

namespace millrace::query {
namespace {

bool edits_rows(const Node& statement) {
  return is(&statement, PG_QUERY__NODE__NODE_INSERT_STMT) ||
         is(&statement, PG_QUERY__NODE__NODE_UPDATE_STMT) || is(&statement, PG_QUERY__NODE__NODE_DELETE_STMT);
}

bool adds_rows(const Node& statement) {
  return is(&statement, PG_QUERY__NODE__NODE_INSERT_STMT) ||
         (is(&statement, PG_QUERY__NODE__NODE_COPY_STMT) && statement.copy_stmt->is_from);
}

audit::Action action_of(const catalog::Dropped& dropped) {
  static constexpr std::array kNames{"DROP TABLE", "DROP MATERIALIZED VIEW", "DROP VIEW", "DROP SUBSCRIPTION",
                                     "DROP PUBLICATION"};
  return {kNames.at(std::to_underlying(dropped.kind)), dropped.name, "by cascade"};
}

std::vector<audit::Attempt*> addresses_of(std::vector<audit::Attempt>& attempts) {
  std::vector<audit::Attempt*> addresses;
  addresses.reserve(attempts.size());
  for (audit::Attempt& attempt : attempts) addresses.push_back(&attempt);
  return addresses;
}

}  // namespace

void SessionAudit::open(audit::Log* log, audit::Actor actor) {
  log_ = log;
  actor_ = std::move(actor);
}

std::optional<audit::Author> SessionAudit::author() const {
  return log_ != nullptr ? std::optional(audit::Author{actor_}) : std::nullopt;
}

void SessionAudit::start(const Node& statement) {
  if (log_ == nullptr) return;
  ++statements_;
  verb_ = adds_rows(statement)                             ? "INSERT"
          : is(&statement, PG_QUERY__NODE__NODE_CALL_STMT) ? "CALL"
                                                           : "SELECT";
  running_.clear();
  for (audit::Action& action : audited_actions(statement))
    running_.emplace_back(*log_, actor_, std::move(action), edits_rows(statement));
}

Task<> SessionAudit::note_bound(const Node& statement, const Environment& environment) {
  if (running_.empty()) co_return;
  // Only now is it known which relations the names stand for.
  for (size_t place = 0; audit::Action& action : audited_actions(statement, &environment))
    running_.at(place++).set_object(std::move(action.object));
  const bool is_call = is(&statement, PG_QUERY__NODE__NODE_CALL_STMT);
  if (is_call && !environment.relations_used.empty())
    running_.front().set_object(environment.relations_used.begin()->second);
  bypasses_draft_ =
      is_call || is(&statement, PG_QUERY__NODE__NODE_VACUUM_STMT) ||
      (edits_rows(statement) && environment.catalog->stream_table(running_.front().action().object));
  if (bypasses_draft_) co_await audit::Attempt::begin_all(addresses_of(running_));
}

bool SessionAudit::finish(bool has_draft) {
  const bool has_ended = !running_.empty() && (bypasses_draft_ || !has_draft);
  for (audit::Attempt& attempt : std::exchange(running_, {})) {
    has_ended ? attempt.succeed() : drafted_.push_back({statements_, std::move(attempt)});
  }
  return has_ended;
}

void SessionAudit::fail(const Error& cause, const Error& told) {
  if (log_ == nullptr) return;
  if (running_.empty() && !verb_.empty()) log_->note_refusal(actor_, verb_, cause);
  for (audit::Attempt& attempt : std::exchange(running_, {})) {
    if (attempt.action().object.empty()) attempt.set_object(catalog::relation_denied(*log_->state(), cause));
    attempt.fail(is_refusal(cause) && !attempt.has_begun() ? cause : told);
  }
}

void SessionAudit::refuse_session(const Error& error) {
  if (log_ != nullptr)
    log_->fold(audit::Section::kFailures, actor_, {"CONNECT"}, audit::Outcome::kRefused, error.code());
}

Task<> SessionAudit::commit(std::vector<catalog::Dropped> cascaded, Task<> save) {
  std::vector<Drafted> drafted = std::exchange(drafted_, {});
  const auto earlier = std::ssize(drafted);
  for (const catalog::Dropped& dropped : cascaded) {
    if (log_ == nullptr) break;
    drafted.push_back({statements_, audit::Attempt(*log_, actor_, action_of(dropped))});
  }
  std::vector<audit::Attempt*> parts;
  parts.reserve(drafted.size());
  for (Drafted& each : drafted) parts.push_back(&each.attempt);
  const std::vector<audit::Attempt*> running = addresses_of(running_);
  parts.insert(parts.begin() + earlier, running.begin(), running.end());
  try {
    co_await audit::Attempt::begin_all(std::move(parts));
    co_await save;
  } catch (const Error& error) {
    for (Drafted& each : drafted) each.attempt.fail(error);
    if (!drafted.empty()) verb_ = {};
    throw;
  }
  for (Drafted& each : drafted) each.attempt.succeed();
  if (!drafted.empty()) co_await saved();
}

Task<> SessionAudit::commit_part(std::set<uint64_t> statements, bool keeps_retention, Task<> save) {
  const auto is_in_part = [&](const Drafted& each) {
    return statements.contains(each.statement) &&
           !(keeps_retention && each.attempt.action().detail == kSetsRetention);
  };
  std::vector<audit::Attempt*> parts;
  for (Drafted& each : drafted_ | std::views::filter(is_in_part)) parts.push_back(&each.attempt);
  try {
    co_await audit::Attempt::begin_all(std::move(parts));
    co_await save;
  } catch (const Error& error) {
    // They stay, since a savepoint can bring their steps back. A later outcome then replaces this one.
    for (Drafted& each : drafted_ | std::views::filter(is_in_part)) each.attempt.fail(error);
    throw;
  }
  for (Drafted& each : drafted_ | std::views::filter(is_in_part)) each.attempt.succeed();
  if (std::erase_if(drafted_, is_in_part) > 0) co_await saved();
}

void SessionAudit::roll_back(uint64_t savepoint) {
  const auto undone = std::ranges::upper_bound(drafted_, savepoint, {}, &Drafted::statement);
  for (Drafted& each : std::ranges::subrange(undone, drafted_.end())) each.attempt.roll_back();
  drafted_.erase(undone, drafted_.end());
}

Task<> SessionAudit::saved() { return log_->saved(); }

}  // namespace millrace::query
