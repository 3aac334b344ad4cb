#include "audit/log.h"

#include "base/client_event.h"
#include "catalog/access/denial.h"
#include "format/printable.h"

namespace millrace::audit {
namespace {

constexpr const char* kLogin = "LOGIN";

void make_printable(Actor& actor, Action& action) {
  actor.user = format::printable(actor.user, kNameBytesMax);
  action.object = format::printable(action.object, kNameBytesMax);
  action.detail = format::printable(action.detail, kDetailBytesMax);
}

}  // namespace

Log::Log(Rpc& rpc, catalog::Service& catalog, RunOnDisk run_on_disk, Tuning tuning)
    : rpc_(rpc),
      catalog_(catalog),
      replicator_(rpc, catalog, std::move(run_on_disk), tuning, [this] { write_counts(); }) {}

void Log::note_login(Actor actor) { fold(Section::kLogins, std::move(actor), {kLogin}, Outcome::kOk, ""); }

void Log::note_failed_login(Actor claimed, const Error& error) {
  if (!is_refusal(error)) return;
  // It may be a password in the wrong field.
  if (!catalog::find(state()->users, claimed.user)) claimed.user.clear();
  fold(Section::kFailedLogins, std::move(claimed), {kLogin}, Outcome::kRefused, error.code());
}

void Log::note_refusal(Actor actor, std::string_view action, const Error& error) {
  if (!is_refusal(error)) return;
  fold(Section::kFailures, std::move(actor), {std::string(action), catalog::relation_denied(*state(), error)},
       Outcome::kRefused, error.code());
}

std::pair<Log::Folds::iterator, bool> Log::find_fold(Section section, Actor actor, Action action,
                                                     Outcome outcome, std::string_view sqlstate) {
  make_printable(actor, action);
  Folds& folds = folds_[section];
  const auto likeness = [&] { return Likeness(actor, action, outcome, sqlstate); };
  if (folds.size() >= kFoldsMax && !folds.contains(likeness()))
    actor.client = action.object = action.detail = "";
  if (folds.size() >= 2 * kFoldsMax && !folds.contains(likeness())) actor.user.clear();

  const auto [place, is_new] = folds.try_emplace(likeness());
  if (is_new) {
    place->second = {
        .event = {.actor = actor, .action = action, .outcome = outcome, .sqlstate = std::string(sqlstate)},
        .opened_at = runtime().now()};
  }
  return {place, is_new};
}

void Log::fold(Section section, Actor actor, Action action, Outcome outcome, std::string_view sqlstate) {
  if (state()->cluster == 0) return;
  const auto [place, is_new] = find_fold(section, std::move(actor), std::move(action), outcome, sqlstate);
  if (is_new) return tasks_.spawn(keep_fold(section, place->first));
  Fold& fold = place->second;
  fold.event.last_at = runtime().wall_time();
  if (std::exchange(fold.is_only_announced, false)) {
    fold.event.outcome = outcome;
    write(section, fold.event);
  } else {
    ++fold.event.count;
  }
}

Instant Log::announce(Section section, Actor actor, Action action) {
  const auto [place, is_new] = find_fold(section, std::move(actor), std::move(action), Outcome::kOk, "");
  if (is_new) {
    place->second.is_only_announced = true;
    place->second.event.outcome = Outcome::kUnknown;
    tasks_.spawn(keep_fold(section, place->first));
  }
  return place->second.opened_at + kFoldTime;
}

// However often it is counted, this writes a row four times at most.
Task<> Log::keep_fold(Section section, Likeness likeness) {
  Fold& fold = folds_[section].at(likeness);
  write_count(section, fold);
  for (const Duration age : std::array<Duration, 3>{10s, 5min, kFoldTime}) {
    co_await sleep(runtime(), fold.opened_at + age - runtime().now());
    write_count(section, fold);
  }
  folds_[section].erase(likeness);
}

void Log::write_count(Section section, Fold& fold) {
  if (std::exchange(fold.written_count, fold.event.count) != fold.event.count) write(section, fold.event);
}

void Log::write_counts() {
  for (auto& [section, folds] : folds_) {
    for (auto& [likeness, fold] : folds) write_count(section, fold);
  }
}

void Log::write(Section section, Event& event) {
  if (event.id == 0) {
    event.id = runtime().random() | 1;
    event.at = event.last_at = runtime().wall_time();
    event.node = rpc_.self();
    make_printable(event.actor, event.action);
  }
  replicator_.write(section, event);
}

}  // namespace millrace::audit
