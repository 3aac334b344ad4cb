#include "cluster_sim/corrector.h"

#include "cluster_sim/statements.h"
#include "window/export/frozen_windows.h"

namespace millrace::simulation {
namespace {

using partition::Outcome;

constexpr size_t kFavouritesMax = 8;
// A dimension's rows start at these times, where no erasure ends.
constexpr Timestamp kFirstValidFrom = Scenario::kBeforeAllWindows - Scenario::kErasureGrain / 2;
constexpr Duration kValidFromStep = 5s;

}  // namespace

Task<> Corrector::load(size_t at) {
  std::vector<Row> rows;
  for (int32_t id = 0; ledger_.table().is_dimension && id < ids(); ++id) {
    if (stage_.random.chance(0.85))
      rows.push_back(ledger_.offer_next_version({kFirstValidFrom, id}, draw_value()));
  }
  return send(at, std::move(rows));
}

void Corrector::tick() {
  if (stage_.healed || !stage_.random.chance(chance_)) return;
  // A paused node too, which sends what it had when it resumes.
  const size_t at = stage_.random.below(stage_.nodes.size());
  if (!stage_.nodes.node(at) || !stage_.nodes.node(at)->ready()) return;
  const bool sends = ledger_.has_versions() && stage_.random.chance(0.6);
  errands_.start(at, std::bind_front(sends ? &Corrector::send_versions : &Corrector::edit, this));
}

double Corrector::draw_chance() {
  if (stage_.scenario.steady) return ledger_.table().is_dimension ? 0.01 : 0.6;
  // Rare changes leave windows alone for long enough to show one that was missed.
  return stage_.random.chance(0.5) ? 0.03 : 0.25;
}

std::optional<Key> Corrector::draw_key() {
  sim::Random& random = stage_.random;
  if (!favourites_.empty() && random.chance(0.6)) return random.pick(favourites_);
  const Timestamp time = stage_.draw_event_time();
  if (ledger_.table().is_dimension) {
    favourites_.push_back({kFirstValidFrom + (time - kFirstValidFrom) / kValidFromStep * kValidFromStep,
                           static_cast<int32_t>(random.below(ids()))});
  } else if (const std::optional<Row> saved = ledger_.answered_near(time, true)) {
    favourites_.push_back(saved->key);
  } else {
    return std::nullopt;
  }
  if (favourites_.size() > kFavouritesMax) favourites_.erase(favourites_.begin());
  return favourites_.back();
}

Task<> Corrector::send_versions(size_t at) {
  sim::Random& random = stage_.random;
  std::vector<Row> rows;
  for (size_t left = 1 + random.below(random.chance(0.3) ? 12 : 2); left > 0; --left) {
    const std::optional<Key> key = draw_key();
    if (!key) continue;
    const auto again = random.chance(0.4) ? ledger_.offer_again(*key, random.chance(0.5)) : std::nullopt;
    rows.push_back(again ? *again : ledger_.offer_next_version(*key, draw_value()));
  }
  return send(at, std::move(rows));
}

Task<> Corrector::send(size_t at, std::vector<Row> rows) {
  node::Node& node = *stage_.nodes.node(at);
  const sim::Machine& machine = stage_.nodes.machine(at);
  const partition::TablePtr table = find_by_path(node.catalog.state()->tables, ledger_.table().name);
  if (!table || rows.empty()) co_return;
  const Moment sent_at = stage_.model.now();
  try {
    feed::Request request = node.feeds.begin(table, "", {}, feed::Purpose::kResend);
    const std::vector<Outcome> outcomes = co_await request.write(batch_of(*table, rows), 4s);
    if (!machine.running()) co_return;
    std::vector<Row> stored;
    for (size_t next = 0; const Row& row : rows) {
      const Outcome outcome = outcomes[next++];
      stage_.check([&] { ledger_.on_outcome(row, outcome, sent_at); });
      ++stage_.counters[fmt::format("versions_{}", name_of(outcome))];
      if (outcome == Outcome::kSaved || outcome == Outcome::kCorrected) stored.push_back(row);
    }
    // As the HTTP port does.
    const std::string warning = co_await window::warning_of_frozen_windows(
        node.router, node.catalog.state(), table->id, request.earliest_change());
    if (!machine.running()) co_return;
    for (const Row& row : stored) note_warning(warning, row.key, {row.version});
  } catch (const Error& error) {
    if (machine.running()) stage_.judge_error("a write of versions", error, sent_at.elapsed);
  }
}

Task<> Corrector::edit(size_t at) {
  const std::optional<Key> key = draw_key();
  const Moment sent_at = stage_.model.now();
  const Ledger::State before = key ? ledger_.known_state(*key, sent_at) : Ledger::State();
  const int32_t version = before.version - (stage_.random.chance(0.1) ? 1 : 0);
  if (version < 1) co_return;
  std::optional<Row> row;
  if (stage_.random.chance(0.5)) {
    row = ledger_.offer_next_version(*key, draw_value());
  } else {
    ledger_.offer_deletion(*key, version);
  }
  const Ledger::State after{row ? row->version : version, !row};
  const auto answer =
      co_await attempt_sql(stage_, at, edit_statement(ledger_.table(), *key, version, row), "55000");
  if (!answer) co_return;
  const bool was_found = answer->tag.ends_with(" 1");
  stage_.check([&] {
    answer->is_refused ? ledger_.on_refusal(*key, after, sent_at)
                       : ledger_.on_edit(*key, version, after, was_found, sent_at);
  });
  if (!was_found) co_return;
  note_warning(answer->warnings, *key, after);
  ++stage_.counters["edits_applied"];
}

void Corrector::note_warning(std::string_view warning, const Key& key, Ledger::State state) {
  if (!warning.contains("perhaps some")) ledger_.note_promised(key, state);
  if (warning.contains("those of")) ++stage_.counters["changes_behind_saved_windows"];
}

}  // namespace millrace::simulation
