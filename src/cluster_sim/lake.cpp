#include "cluster_sim/lake.h"

#include <simdjson.h>

#include "cluster_sim/results.h"
#include "format/parquet/file_reader.h"

namespace millrace::simulation {
namespace {

constexpr std::array<Duration, 4> kPeriods{1s, 2s, 5s, 10s};

std::vector<Row> rows_of_file(const Bytes& contents) {
  const auto read = [&](uint64_t offset, size_t size) {
    return Bytes::copy_of(contents.view().substr(offset, size));
  };
  format::parquet::FileReader file({contents.size(), read}, {}, {});
  file.select(std::array<size_t, 4>{0, 1, 2, 3});
  std::vector<Batch> batches;
  while (std::optional<Batch> batch = file.read(1000, 1 << 20)) batches.push_back(std::move(*batch));
  return rows_in(batches);
}

std::string show(const Key& key) { return fmt::format("meter {} at {}", key.id, simulation::show(key.time)); }

}  // namespace

Lake::Lake(Stage& stage)
    : stage_(stage),
      store_(stage.nodes.lake_store),
      has_faults_(!stage.scenario.mild || stage.random.chance(0.5)),
      period_(stage.random.pick(kPeriods)),
      rewrite_every_(stage.random.chance(0.5) ? 1s : 20s) {
  store_.on_write = [this](const std::string& key, const Bytes& contents) {
    stage_.check([&] {
      if (key.ends_with(".parquet")) take_file(key, contents);
      if (key.starts_with("_manifests/date=")) take_manifest(contents);
    });
  };
  stage.on_vacuumed = [this](Moment began) { stage_.check([&] { note_vacuum(began); }); };
}

// A store that is well needs no hold, however many changes reach the oldest records.
std::string Lake::create_statement() const {
  return fmt::format(
      "CREATE PUBLICATION lake FOR TABLE readings WITH (connector = 'parquet', location = 's3://lake', "
      "period = {}, rewrite_every = {}, hold_retention = '{}')",
      as_option(period_), as_option(rewrite_every_), has_faults_ ? "1 hour" : "0");
}

void Lake::tick() {
  store_.is_faulty = has_faults_ && !stage_.healed;
  if (stage_.random.chance(store_.is_cut_off ? 0.03 : 0.005)) store_.is_cut_off = !store_.is_cut_off;
  if (stage_.random.chance(0.02)) store_.deliver_one();
  stage_.counters["lake_writes_fenced"] += static_cast<int64_t>(std::exchange(store_.fenced, 0));
  const Moment due{stage_.world.elapsed() - kChangeDelayMax};
  if (due.elapsed < (has_faults_ ? stage_.healed_at : 0s) || !stage_.random.chance(0.05)) return;
  Timestamp through = kBeginningOfTime;
  for (const auto& [watermark, passed_at] : stage_.told_watermarks) {
    if (passed_at <= due.elapsed) through = watermark;
  }
  if (const std::string fault = outdated(due, through); !fault.empty())
    stage_.fail("a change is overdue: " + fault);
}

void Lake::take_file(const std::string& name, const Bytes& contents) {
  const std::vector<Row> rows = rows_of_file(contents);
  spdlog::debug("the lake gets {}, with {} rows", name, rows.size());
  ++stage_.counters[files_.contains(name) ? "lake_files_replaced" : "lake_files_made"];
  for (const Key& key : std::exchange(files_[name], {})) rows_.erase(key);
  for (const Row& row : rows) {
    require(rows_.try_emplace(row.key, row, name).second, "the lake has {} twice, the second time in {}",
            show(row.key), name);
    files_[name].push_back(row.key);
    const auto sent = stage_.model.readings.within({row.key.time, row.key.time + 1us});
    const auto is_it = [&](const Ledger::Change& change) {
      return change.state == Ledger::State{row.version} && change.value == row.value;
    };
    require(std::ranges::any_of(sent,
                                [&](const auto& one) {
                                  return one.first == row.key && std::ranges::any_of(one.second, is_it);
                                }),
            "{} has version {} of {}, which nobody sent", name, row.version, show(row.key));
    require(!is_erased(row.key, purged_by_), "{} has brought back {}, which was purged", name, show(row.key));
  }
}

void Lake::take_manifest(const Bytes& contents) const {
  simdjson::dom::parser parser;
  for (const simdjson::dom::element file :
       parser.parse(contents.data(), contents.size())["files"].get_array()) {
    const std::string name(file.get_string().value());
    require(files_.contains(name), "a manifest has come before {}", name);
  }
}

void Lake::note_vacuum(Moment began) {
  purged_by_ = std::max(purged_by_, began);
  for (const auto& [key, stored] : rows_)
    require(!is_erased(key, began), "after VACUUM, {} has {}, which was erased", stored.file, show(key));
  ++stage_.counters["lakes_vacuumed"];
}

bool Lake::is_erased(const Key& key, Moment by) const {
  return std::ranges::any_of(stage_.model.erasures(), [&](const Erasure& erasure) {
    return erasure.covers(key) && erasure.known_at <= by &&
           floor_to(key.time, period_) >= stage_.model.kept_from(erasure.known_at);
  });
}

std::string Lake::fault_in(const Key& key, const Ledger::History& history, Moment due) const {
  const Ledger& readings = stage_.model.readings;
  const Ledger::State known = readings.known_state(key, due);
  if (const auto stored = rows_.find(key); stored != rows_.end()) {
    const Ledger::State state{stored->second.row.version};
    if (is_erased(key, due)) return "has it though it was erased";
    if (state < known) return fmt::format("has version {}, which is gone", state.version);
    const bool was_saved = std::ranges::find(history, state, &Ledger::Change::state)->tries > 0;
    return was_saved ? "" : fmt::format("has version {}, which the table has not", state.version);
  }
  const auto may_be_deleted = [&](const Ledger::Change& change) {
    return change.state >= known && change.state.is_deleted && change.tries > 0;
  };
  const bool may_lack =
      known.version == 0 || std::ranges::any_of(history, may_be_deleted) || readings.may_be_erased(key);
  return may_lack ? "" : "lacks it";
}

std::string Lake::outdated(Moment due, Timestamp through) const {
  const Timestamp first = floor_to(first_, period_) + period_;
  const TimeRange periods{first, std::max(first, floor_to(through, period_))};
  for (const auto& [key, history] : stage_.model.readings.within(periods)) {
    if (const std::string fault = fault_in(key, history, due); !fault.empty())
      return fmt::format("of {}, the lake {}", show(key), fault);
  }
  return "";
}

}  // namespace millrace::simulation
