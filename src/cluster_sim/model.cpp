#include "cluster_sim/model.h"

namespace millrace::simulation {

std::vector<Ledger*> Model::ledgers() {
  if (!scenario().has_dimensions) return {&readings};
  return {&readings, &wiring, &districts};
}

void Model::rewind(Moment earliest, Moment latest) {
  rewind_retention(earliest, latest);
  for (Ledger* ledger : ledgers()) ledger->rewind(earliest, latest);
  for (Timing& replacement : std::views::values(replacements)) {
    if (replacement.known_at > earliest) replacement = {replacement.sent_at};
  }
}

Timestamp Model::shown_from(const ViewSpec& view, Moment at) const {
  // A roll-up keeps what there was when it was created.
  if (const auto created = created_at_.find(view.name); view.is_rollup && created != created_at_.end())
    at = std::min(at, created->second);
  return view.source ? shown_from(scenario().views[*view.source], at) : kept_from(at) + view.reach;
}

const ViewSpec* Model::lowest_rollup(const ViewSpec& view) const {
  const ViewSpec* under = view.source ? lowest_rollup(scenario().views[*view.source]) : nullptr;
  return under == nullptr && view.is_rollup ? &view : under;
}

}  // namespace millrace::simulation
