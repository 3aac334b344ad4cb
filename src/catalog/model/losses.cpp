#include "catalog/model/losses.h"

#include <algorithm>

#include "catalog/model/logins.h"

namespace millrace::catalog {
namespace {

using partition::TableDef;

// Far more than a survivor can have missed.
constexpr uint64_t kVersionsSkipped = uint64_t{1} << 24;
constexpr uint32_t kIdsSkipped = uint32_t{1} << 20;
// Each power failure takes so many, and there are enough for 20,000.
constexpr uint32_t kIdsSkippedAsPrecaution = uint32_t{1} << 16;

template <class Def>
void edit_all(ByName<Def>& defs, auto edit) {
  for (auto& [name, def] : defs) {
    const auto edited = std::make_shared<Def>(*def);
    edit(*edited);
    def = edited;
  }
}

// Of the view, for saved windows. Their table's follows from it.
std::optional<Duration> retention_of(const TableDef& table) {
  return table.rollup ? table.rollup->retention : table.options.retention;
}

// A survivor may have missed an earlier loss too. The time puts it past that one's versions, and chance keeps
// it apart from that one's ids.
Resumption leap(const State& state, consensus::Term term, Timestamp now, uint32_t ids, uint64_t random) {
  const auto skipped = static_cast<uint32_t>(ids + random % ids);
  return {term, std::max<uint64_t>(state.version + kVersionsSkipped, std::max<int64_t>(micros(now), 0)),
          std::min(skipped, (kFirstDraftId - state.next_id) / 2)};
}

}  // namespace

Resumption Resumption::after(const State& state, consensus::Term term, Timestamp now, uint64_t random) {
  Resumption resumption = leap(state, term, now, kIdsSkipped, random);
  resumption.locks_logins = term != 0;
  return resumption;
}

Precaution Precaution::in(const State& state, consensus::Term term, Timestamp now, uint64_t random) {
  return {leap(state, term, now, kIdsSkippedAsPrecaution, random)};
}

bool Precaution::is_due(const State& state, consensus::Term term) {
  consensus::Term last = 0;
  for (const Loss& loss : state.losses) last = std::max(last, loss.term);
  return term >= last + consensus::kTermsSkippedInDoubt;
}

bool Precaution::is_all_that_followed(const State& state, consensus::Term term, consensus::Term last_loss) {
  return term > last_loss && std::ranges::count(state.losses, term, &Loss::term) == 1;
}

State resumed(State state, const Precaution& precaution) {
  const Resumption& skip = precaution.skip;
  state.losses.push_back({skip.term, state.next_id, state.next_id + skip.skipped, state.version});
  state.version = skip.version;
  state.next_id += skip.skipped;
  return state;
}

consensus::Term left_behind_in(const State& before, const State& after) {
  const auto missed = std::ranges::mismatch(before.losses, after.losses).in2;
  return missed != after.losses.end() && before.version > missed->last_version ? missed->term : 0;
}

State resumed(State state, const Resumption& resumption) {
  const uint32_t skipped = resumption.skipped;
  state = resumed(std::move(state), Precaution{resumption});
  if (resumption.term == 0) return state;
  edit_all(state.tables, [&](TableDef& table) {
    table.version += skipped;
    table.epoch += skipped;
    table.options.retention_in_doubt = retention_of(table).has_value();
  });
  edit_all(state.reference_tables, [&](ReferenceTable& table) { table.version += skipped; });
  if (resumption.locks_logins) lock_logins(state);
  return state;
}

}  // namespace millrace::catalog
