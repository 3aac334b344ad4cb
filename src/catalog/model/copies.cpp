#include "catalog/model/copies.h"

namespace millrace::catalog {

void note_copies(State& state, const State& known) {
  std::map<Int128, std::set<std::string>> names;
  for (const auto& [name, table] : known.tables) {
    if (!table->rollup && !table->valid_from && !table->is_restoring)
      names[table->erasure_secret].insert(name);
  }
  for (auto& [name, table] : state.tables) {
    if (table->rollup || table->valid_from) continue;
    std::set<std::string> beside = names[table->erasure_secret];
    beside.insert(table->beside.begin(), table->beside.end());
    beside.erase(name);
    if (beside == table->beside) continue;
    const auto noted = std::make_shared<partition::TableDef>(*table);
    noted->beside = std::move(beside);
    table = noted;
  }
}

}  // namespace millrace::catalog
