#include "catalog/model/losses.h"

#include <algorithm>

#include "catalog/model/change.h"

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

// Rather than dropped.
bool was_never_known(const State& state, uint32_t table) {
  const auto was_skipped = [&](const Loss& loss) { return loss.first_id <= table && table < loss.end_id; };
  return table >= state.next_id || std::ranges::any_of(state.losses, was_skipped) ||
         (!find(state.tables, table) && state.name_of(table));
}

// Only saved windows are ever renamed.
bool is_same_table(const TableDef& a, const TableDef& b) {
  return a.first_lineages == b.first_lineages &&
         (a.rollup && b.rollup ? a.rollup->view == b.rollup->view : a.name == b.name);
}

std::optional<Duration> longer(std::optional<Duration> a, std::optional<Duration> b) {
  return a && b ? std::max(a, b) : std::nullopt;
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
  return leap(state, term, now, kIdsSkipped, random);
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

consensus::Term last_resumption(const State& state) {
  static_assert(2 * kIdsSkippedAsPrecaution <= kIdsSkipped);
  consensus::Term last = 0;
  for (const Loss& loss : state.losses) {
    if (loss.end_id - loss.first_id >= kIdsSkipped) last = std::max(last, loss.term);
  }
  return last;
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
  return state;
}

Leftover::Fate Leftover::fate_in(const State& state) const {
  if (is_lost) return Fate::kLost;
  const partition::TablePtr present = find(state.tables, table->id);
  if (!present) return Fate::kSettled;
  const bool is_same = is_same_table(*table, *present);
  const auto agree = [&](const Field& a, const Field& b) {
    return a.type == b.type && (!is_same || a.name == b.name);
  };
  const auto [own, other] = std::ranges::mismatch(table->schema, present->schema, agree);
  if (own != table->schema.end())
    return is_same && other == present->schema.end() ? Fate::kLacksChanges : Fate::kDiffers;
  if (is_same) {
    // That of saved windows also follows from their records' table, which its own nodes mend.
    const bool keeps_less = retention_of(mended(state)) != retention_of(*present);
    return keeps_less ? Fate::kLacksChanges : Fate::kSettled;
  }
  const auto shape = [](const TableDef& def) {
    return std::tuple(def.key, def.hash_key, def.event_time, def.partitions.size());
  };
  return shape(*table) == shape(*present) ? Fate::kSharesId : Fate::kDiffers;
}

TableDef Leftover::mended(const State& state) const {
  TableDef present = *find(state.tables, table->id);
  if (table->schema.size() > present.schema.size()) present.schema = table->schema;
  if (!is_newer) return present;
  // The retention that was kept would delete records which the last one did not.
  present.options.retention = longer(present.options.retention, table->options.retention);
  if (present.rollup) present.rollup->retention = longer(present.rollup->retention, table->rollup->retention);
  return present;
}

std::string Leftover::describe(const State& state) const {
  switch (fate_in(state)) {
    case Fate::kSettled:
    case Fate::kLacksChanges:
      return {};
    case Fate::kLost:
      return fmt::format(
          "keeps records of a table {} that the catalog has lost, until `millrace recover --accept-loss`",
          table->name);
    case Fate::kDiffers:
      return fmt::format(
          "holds table {} by a definition that the catalog has lost, and has stopped its replicas: drop the "
          "table, or empty the node",
          *state.name_of(table->id));
    case Fate::kSharesId:
      return fmt::format(
          "took table {} for an earlier table {}, so their records may be mixed or missing: copy out what is "
          "right, and drop it",
          *state.name_of(table->id), table->name);
  }
  std::unreachable();
}

Leftovers carried_over(Leftovers leftovers, const State& before, const State& after, const Address& node) {
  if (before.losses != after.losses) {
    const auto missed = std::ranges::mismatch(before.losses, after.losses).in2;
    const bool is_newer = missed == after.losses.end() || before.version > missed->last_version;
    for (const auto& [name, table] : before.tables) {
      const auto is_here = [&](partition::PartitionId id) { return table->is_held_by(node, id); };
      if (std::ranges::any_of(table->partition_ids(), is_here))
        leftovers.try_emplace(table->id, table, was_never_known(after, table->id), is_newer);
    }
  }
  std::erase_if(leftovers,
                [&](const auto& kept) { return kept.second.fate_in(after) == Leftover::Fate::kSettled; });
  return leftovers;
}

}  // namespace millrace::catalog
