#include "audit/attempt.h"

#include "audit/log.h"
#include "base/client_event.h"

namespace millrace::audit {
namespace {

// A timeout, a cancel or a missing majority.
bool leaves_doubt(const Error& error) { return error.code().starts_with("57") || error.is("40003"); }

}  // namespace

Attempt::Attempt(Log& log, Actor actor, Action action, bool edits_records)
    : log_(&log),
      section_(edits_records ? Section::kEdits
               : actor.user.empty() || log.state()->allows(actor.user, Right::kAdmin)
                   ? Section::kAdministration
                   : Section::kOtherChanges),
      event_{.actor = std::move(actor), .action = std::move(action)} {}

void Attempt::write(Outcome outcome, std::string_view sqlstate) {
  event_.outcome = outcome;
  event_.sqlstate = sqlstate;
  event_.last_at = log_->runtime().wall_time();
  log_->write(section_, event_);
}

void Attempt::begin() {
  if (!has_begun()) write(Outcome::kUnknown, "");
}

Task<> Attempt::begin_all(std::vector<Attempt*> attempts) {
  if (attempts.empty()) co_return;
  std::set<Section> sections;
  for (Attempt* attempt : attempts) {
    attempt->is_held_back_ |= !attempt->has_begun();
    attempt->begin();
    sections.insert(attempt->section_);
  }
  co_await attempts.front()->log_->require_saved(std::move(sections));
  for (Attempt* attempt : attempts) attempt->is_held_back_ = false;
}

void Attempt::succeed() { write(Outcome::kOk, ""); }

void Attempt::fail(const Error& error) {
  const Outcome outcome = is_refusal(error) ? Outcome::kRefused : Outcome::kFailed;
  if (has_begun())
    return write(leaves_doubt(error) && !is_held_back_ ? Outcome::kUnknown : outcome, error.code());
  log_->fold(Section::kFailures, event_.actor, event_.action, outcome, error.code());
}

void Attempt::roll_back() {
  if (!has_begun()) log_->fold(Section::kFailures, event_.actor, event_.action, Outcome::kRolledBack, "");
}

Task<> audited(Log* log, Actor actor, std::vector<Action> actions, Task<> change) {
  if (log == nullptr) co_return co_await change;
  std::vector<Attempt> attempts;
  std::vector<Attempt*> parts;
  attempts.reserve(actions.size());
  parts.reserve(actions.size());
  for (Action& action : actions) parts.push_back(&attempts.emplace_back(*log, actor, std::move(action)));
  try {
    co_await Attempt::begin_all(std::move(parts));
    co_await change;
  } catch (const Error& error) {
    for (Attempt& attempt : attempts) attempt.fail(error);
    throw;
  }
  for (Attempt& attempt : attempts) attempt.succeed();
  co_await log->saved();
}

}  // namespace millrace::audit
