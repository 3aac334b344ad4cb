#include "cluster_sim/corrector.h"

#include "cluster_sim/sql_clients.h"
#include "column/builder.h"
#include "feed/edit.h"

namespace millrace::simulation {
namespace {

using partition::Outcome;

constexpr std::string_view kQuery =
    "SELECT window_end, feeder, count(*) AS n, sum(load) AS total, min(load) AS low, count(DISTINCT load) AS "
    "kinds, last(load) AS latest FROM HOP(corrected, ts, '5 seconds', '10 seconds') GROUP BY 1, 2";

constexpr std::string_view kByKeyQuery =
    "SELECT window_end, id AS feeder, count(*) AS n, sum(load) AS total, min(load) AS low, "
    "max(version) AS kinds, max(note) AS latest FROM TUMBLE(corrected, ts, '10 seconds') GROUP BY 1, 2";
constexpr std::string_view kSavedQuery =
    "SELECT window_end, feeder, count(*) AS n, sum(load) AS total, min(load) AS low, min(note) AS kinds, "
    "max(note) AS latest FROM TUMBLE(corrected, ts, '10 seconds') GROUP BY 1, 2";
// All but the first are roll-ups.
constexpr std::pair<std::string_view, std::string_view> kViews[] = {
    {"corrected_load", kQuery}, {"corrected_by_key", kByKeyQuery}, {"corrected_saved", kSavedQuery}};

std::string note_of(int32_t id) { return fmt::format("<key {}>", id); }

struct Version {
  int32_t id;
  int32_t number;

  int32_t load() const { return (id * 7 + number * 13) % 20; }
};

Batch batch_of(const partition::TableDef& table, int32_t meters, std::span<const Version> versions) {
  BatchBuilder batch(types_of(table.schema));
  for (const Version version : versions) {
    batch[0].add(version.id);
    batch[1].add(micros(Scenario::kFirstEventTime + 1s * version.id));
    batch[2].add(version.number % 3);
    batch[3].add(version.load());
    batch[4].add(version.number);
    batch[5].add(version.id % meters);
    batch[6].add_string(table.valid_from ? "" : note_of(version.id));
  }
  return batch.view();
}

// Of the windows that end before the last key. A view shows no open window beyond its newest record.
std::string digest_of(std::string_view source) {
  return fmt::format(
      "SELECT concat_ws(' ', window_end, feeder, n, total, low, kinds, latest) FROM {} AS w WHERE window_end "
      "<= "
      "(SELECT max(ts) FROM corrected) ORDER BY 1",
      source);
}

std::string text_of(std::span<const Batch> batches) {
  std::string text;
  for (const Batch& batch : batches) {
    for (size_t row = 0; row < batch.rows; ++row) text += fmt::format("\n{}", batch.columns[0].string(row));
  }
  return text;
}

}  // namespace

std::vector<std::string> Corrector::create_statements() {
  std::vector statements{fmt::format(
      "CREATE TABLE corrected {} WITH (event_time = 'ts', version_column = 'version', partitions = 2)",
      kColumns)};
  for (const auto& [name, query] : kViews) {
    statements.push_back(fmt::format("CREATE MATERIALIZED VIEW {} {} AS {}", name,
                                     query == kQuery ? "" : "WITH (retention = '1 day')", query));
  }
  return statements;
}

void Corrector::tick() {
  if (table_ == "corrected") follower_.tick();
  if (stage_.healed || !stage_.random.chance(0.4)) return;
  // A paused node too, which sends what it had when it resumes.
  const size_t at = stage_.random.below(stage_.nodes.size());
  if (stage_.nodes.node(at) && stage_.nodes.node(at)->ready())
    stage_.nodes.spawn(at, [this, at] { return act(at); });
}

void Corrector::expect_erasure(int32_t meter) {
  for (int32_t id = meter; id < kKeys; id += meters_) keys_[id].may_be_erased = true;
}

void Corrector::note(int32_t id, State state) { keys_[id].reached = std::max(keys_[id].reached, state); }

Task<> Corrector::act(size_t at) {
  const partition::TablePtr table = catalog::find(stage_.nodes.node(at)->catalog.state()->tables, table_);
  if (!table) co_return;
  try {
    if (const uint64_t choice = stage_.random.below(23); choice < 10) {
      co_await write(at, table);
    } else if (choice < 16) {
      co_await edit(at, table);
    } else if (choice < 19 || table->valid_from) {
      co_await scan(at);
    } else if (choice < 20) {
      co_await read_rollup(at);
    } else if (choice < 22) {
      co_await erase(at);
    } else {
      const Timestamp time = Scenario::kFirstEventTime + std::min<Duration>(stage_.world.elapsed(), 25s);
      co_await attempt_sql(stage_, at, fmt::format("CALL seal('corrected', {})", literal(time)));
    }
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable) && stage_.nodes.machine(at).running()) stage_.fail(error.message());
  }
}

Task<> Corrector::write(size_t at, partition::TablePtr table) {
  std::vector<Version> versions;
  for (size_t left = 1 + stage_.random.below(12); left > 0; --left) {
    const auto id = static_cast<int32_t>(stage_.random.below(kKeys));
    int32_t& last = keys_[id].last_sent;
    const auto older = last - static_cast<int32_t>(stage_.random.below(2));
    versions.push_back({id, older > 0 && stage_.random.chance(0.5) ? older : ++last});
  }
  const auto before = keys_;
  feed::Request request = stage_.nodes.node(at)->feeds.begin(table, "", {}, feed::Purpose::kResend);
  const std::vector<Outcome> outcomes = co_await request.write(batch_of(*table, meters_, versions), 4s);
  if (!stage_.nodes.machine(at).running()) co_return;
  for (size_t row = 0; row < versions.size(); ++row) {
    const auto [id, number] = versions[row];
    const Outcome outcome = outcomes[row];
    const bool is_new = outcome == Outcome::kSaved || outcome == Outcome::kCorrected;
    require(outcome == Outcome::kUnacknowledged ||
                (outcome == Outcome::kErased ? keys_[id].may_be_erased : !before[id].is_erased),
            "record {} was {}, against what has been erased", id, name_of(outcome));
    require(outcome == Outcome::kUnacknowledged || outcome == Outcome::kErased ||
                (is_new && before[id].reached < State{number}) ||
                (outcome == Outcome::kDuplicate && before[id].reached <= State{number}) ||
                (outcome == Outcome::kSuperseded && number < keys_[id].last_sent) ||
                (outcome == Outcome::kConflict && number <= keys_[id].last_deleted),
            "version {} of record {} was {}, after version {}", number, id, name_of(outcome),
            before[id].reached.version);
    keys_[id].is_erased |= outcome == Outcome::kErased;
    if (is_accepted(outcome) && outcome != Outcome::kErased) note(id, {number});
    ++stage_.counters[fmt::format("versions_{}", name_of(outcome))];
  }
}

Task<> Corrector::edit(size_t at, partition::TablePtr table) {
  const auto id = static_cast<int32_t>(stage_.random.below(kKeys));
  History& key = keys_[id];
  const State before = key.reached;
  const Version expected{id, before.version - (stage_.random.chance(0.2) ? 1 : 0)};
  if (expected.number < 1 || key.may_be_erased) co_return;
  const State after = stage_.random.chance(0.6) ? State{expected.number, true} : State{++key.last_sent};
  feed::Edits edits{batch_of(*table, meters_, {&expected, 1})};
  if (after.is_deleted) {
    key.last_deleted = std::max(key.last_deleted, after.version);
  } else {
    edits.replacements = batch_of(*table, meters_, std::array{Version{id, after.version}});
  }
  partition::Router& router = stage_.nodes.node(at)->feeds.router();
  const feed::Edited edited =
      co_await feed::edit(router, table, std::move(edits), router.runtime().now() + 4s);
  if (!stage_.nodes.machine(at).running() || edited.outcomes.front() != feed::EditOutcome::kApplied)
    co_return;
  require(before == State{expected.number}, "an edit of record {} was applied, though it was stale", id);
  note(id, after);
  ++stage_.counters["edits_applied"];
}

Task<> Corrector::erase(size_t at) {
  if (stage_.random.chance(0.15)) {
    co_await attempt_sql(stage_, at, "VACUUM corrected");
    co_return;
  }
  const auto id = static_cast<int32_t>(2 * stage_.random.below(kKeys / 2));
  History& key = keys_[id];
  key.may_be_erased = true;
  const bool needs_time = key.reached.version <= key.last_deleted || stage_.random.chance(0.3);
  const std::string before =
      needs_time ? ", before => " + literal(Scenario::kFirstEventTime + 1s * (id + 1)) : "";
  if (co_await attempt_sql(stage_, at,
                           fmt::format(R"(CALL erase('corrected', '{{"meter": {}}}'{}))", id, before)))
    key.is_erased = true;
}

Task<> Corrector::read_rollup(size_t at) {
  const auto before = keys_;
  for (const Batch& batch :
       (co_await attempt_sql(stage_, at,
                             "SELECT feeder FROM corrected_by_key UNION ALL SELECT id FROM corrected_aside"))
           .value_or(std::vector<Batch>())) {
    for (const int32_t id : batch.columns[0].as<int32_t>())
      require(!before.at(id).is_erased, "a roll-up or the audit trail showed record {}, which was erased",
              id);
  }
}

Task<bool> Corrector::check_purge(size_t at) {
  const auto before = keys_;
  if (!co_await attempt_sql(stage_, at, "VACUUM corrected")) co_return false;
  for (size_t node = 0; node < stage_.nodes.size(); ++node) {
    if (stage_.nodes.newest_catalog()->find_node(stage_.nodes.addresses()[node]) == nullptr) continue;
    for (const auto& [path, file] : stage_.nodes.machine(node).volume().files()) {
      for (int32_t id = 0; id < kKeys; ++id) {
        if (before[id].is_erased && file->bytes().contains(note_of(id)))
          stage_.fail(
              fmt::format("after VACUUM, n{}'s {} has a value of the erased record {}", node, path, id));
      }
    }
  }
  co_return true;
}

Task<bool> Corrector::scan(size_t at) {
  const auto before = keys_;
  const auto batches = co_await attempt_sql(stage_, at, "SELECT id, version, load FROM " + table_);
  if (!batches) co_return false;
  stage_.check([&] {
    std::set<int32_t> seen;
    for (const Batch& batch : *batches) {
      for (size_t row = 0; row < batch.rows; ++row) {
        const Version found{batch.columns[0].as<int32_t>()[row], batch.columns[1].as<int32_t>()[row]};
        require(!before.at(found.id).is_erased, "a query returned record {}, which was erased", found.id);
        require(seen.insert(found.id).second, "a query returned two versions of record {}", found.id);
        require(
            before.at(found.id).reached <= State{found.number} && found.number <= keys_[found.id].last_sent &&
                batch.columns[2].as<int32_t>()[row] == found.load(),
            "a query returned version {} of record {}, which was gone or never sent", found.number, found.id);
        note(found.id, {found.number});
      }
    }
    for (int32_t id = 0; id < kKeys; ++id) {
      require(seen.contains(id) || keys_[id].may_be_erased ||
                  before[id].reached.version <= keys_[id].last_deleted,
              "a query missed record {}, which nobody has deleted", id);
    }
  });
  co_return true;
}

Task<bool> Corrector::read_back(size_t at) {
  if (!co_await scan(at)) co_return false;
  for (const auto& [name, query] : kViews) {
    const auto shown = co_await attempt_sql(stage_, at, digest_of(name));
    const auto computed = co_await attempt_sql(stage_, at, digest_of(fmt::format("({})", query)));
    if (!shown || !computed) co_return false;
    if (text_of(*shown) != text_of(*computed))
      stage_.fail(fmt::format("after corrections {} has{}\nbut its records give{}", name, text_of(*shown),
                              text_of(*computed)));
  }
  co_return co_await follower_.is_up_to_date(at);
}

}  // namespace millrace::simulation
