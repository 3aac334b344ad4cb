#include "query/command/running_statement.h"

#include "catalog/access/login.h"
#include "query/command/activity.h"

namespace millrace::query {

RunningStatement::~RunningStatement() {
  constexpr std::string_view kConnectionFailure = "08006";
  if (entry_) entry_->error_code = kConnectionFailure;
  end();
}

void RunningStatement::prepare(Statement statement) {
  end();
  prepared_ = std::move(statement);
}

void RunningStatement::begin(const Statement& statement) {
  resume(engine_.log.begin(QueryLog::text_of(text_without_secrets(statement))));
}

void RunningStatement::resume(QueryLog::EntryPtr entry) {
  if (entry == entry_) return;
  end();
  entry_ = std::move(entry);
  began_at_ = engine_.runtime().now();
}

void RunningStatement::resume_last() {
  if (!entry_) resume(last_.lock());
}

void RunningStatement::end() {
  prepared_.reset();
  place_.reset();
  if (!entry_) return;
  last_ = entry_;
  entry_->took += engine_.runtime().now() - began_at_;
  engine_.log.list({login_.user, login_.incarnation.value_or(0)}, std::exchange(entry_, nullptr));
}

void RunningStatement::fail(const Error& error) {
  if (!entry_) prepared_ ? begin(Statement(*prepared_)) : resume(engine_.log.begin(std::nullopt));
  entry_->error_code = error.code();
  end();
}

void RunningStatement::log_as(std::optional<std::string_view> sql) {
  if (!entry_ || entry_->is_listed) return;
  if (sql) {
    entry_->text = QueryLog::text_of(*sql);
  } else {
    engine_.log.discard(*std::exchange(entry_, nullptr));
  }
}

Task<> RunningStatement::take_place(size_t queries_max) {
  if (!entry_ || place_) co_return;
  const QueryLog::EntryPtr waiting = entry_;
  Admission::Turn place = co_await engine_.admission.enter_within_limit(login_.user, queries_max);
  if (entry_ == waiting) place_ = std::move(place);
}

}  // namespace millrace::query
