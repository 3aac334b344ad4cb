#include "query/command/doubtful_rows.h"

#include "base/finalized.h"
#include "erasure/erase.h"
#include "format/readers/invalid_key.h"
#include "partition/replica/mentions.h"
#include "query/command/rowset.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

using partition::DoubtfulRows;

// Gives the text and the cause of each.
Plan invalid_rows_without_key(const partition::TablePtr& table) {
  const Schema all = partition::aside_schema(*table);
  const auto cause = static_cast<uint32_t>(all.size() - 1);
  const uint32_t raw = cause - 1;
  Plan plan(TableScan{table, row_range(0, all.size()), true}, all);
  plan.add(Filter{expr::call("and", {expr::call("is not null", {plan.column(raw)}),
                                     expr::call("is null", {plan.column(table->hash_key.front())})})});
  plan.add(Project{{plan.column(raw), expr::call("coalesce", {plan.column(cause), expr::text("")})}});
  return plan;
}

struct Mentioning {
  uint64_t doubtful = 0;
  uint64_t parts = 0;  // Of a long Kafka message, whose last part has no mark.
};

Mentioning count(const partition::Mentions& mentions, const Batch& rows) {
  Mentioning found;
  for (size_t row = 0; row < rows.rows; ++row) {
    const std::string_view raw = rows.columns[0].string(row);
    const std::string_view cause = rows.columns[1].string(row);
    const std::optional<partition::Mention> mention = mentions.key_in(raw, cause);
    if (!mention) continue;
    found.doubtful += mention->is_doubtful ? 1 : 0;
    found.parts += partition::may_be_unmarked_part(cause) && format::may_be_cut(raw) ? 1 : 0;
  }
  return found;
}

}  // namespace

Task<> check_invalid_rows(SessionState& session, partition::TablePtr table, Batch keys,
                          DoubtfulRows doubtful) {
  if (doubtful == DoubtfulRows::kKeep) refuse_until_finalized("doubtful_rows => 'keep'");
  Runtime& runtime = session.engine.runtime();
  PlanTraits traits;
  traits.needs_all_rows = true;
  for (const partition::TablePtr& each :
       erasure::tables_with_invalid_rows(*session.engine.catalog.state(), table)) {
    Rowset rows(session, invalid_rows_without_key(each), traits);
    std::shared_ptr<const partition::Mentions> mentions;
    uint64_t doubtful_rows = 0;
    while (const std::optional<Batch> some = co_await rows.next()) {
      if (!mentions) {
        mentions = co_await offload(runtime, Priority::kScan, [each, keys] {
          return std::make_shared<partition::Mentions>(*each, keys);
        });
      }
      const Mentioning found = co_await offload(runtime, Priority::kScan,
                                                [mentions, some = *some] { return count(*mentions, some); });
      if (found.parts > 0)
        refuse_until_finalized("an erasure that meets a Kafka message which is set aside in parts");
      doubtful_rows += found.doubtful;
    }
    if (doubtful_rows > 0 && doubtful == DoubtfulRows::kAsk) throw erasure::undecided(*each, doubtful_rows);
  }
}

}  // namespace millrace::query
