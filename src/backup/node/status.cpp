#include "backup/node/status.h"

#include "backup/node/status_messages.h"
#include "base/async.h"
#include "column/builder.h"
#include "format/printable.h"

namespace millrace::backup {
namespace {

using enum BackupStatus::State;

constexpr size_t kRememberedMax = 20;
constexpr size_t kTextBytesMax = 1000;
constexpr Duration kSilenceMax = 30s;
constexpr Duration kPatience = 1500ms;

std::string state_of(const KnownBackup& backup) {
  if (backup.status.state == kRunning) return backup.silence < kSilenceMax ? "running" : "unknown";
  return backup.status.state == kSucceeded ? "succeeded" : "failed";
}

void append(const KnownBackup& backup, BatchBuilder& rows) {
  const BackupStatus& status = backup.status;
  size_t column = 0;
  for (const std::string& text : {status.location, state_of(backup), status.name, status.error}) {
    ColumnBuilder& out = rows[column++];
    text.empty() ? out.add_null() : out.add_string(text);
  }
  rows[column++].add<int64_t>(micros(status.began_at));
  rows[column++].add(Interval{.micros = status.elapsed.count()});
  for (const uint64_t number : {status.partitions, status.partitions_saved, status.written_bytes})
    rows[column++].add(static_cast<int64_t>(number));
}

}  // namespace

StatusBoard::StatusBoard(Rpc& rpc) : rpc_(rpc) {
  rpc.runtime().metrics()["backups_failed_total"] = 0;
  handlers_.push_back(
      rpc.serve<ReportBackup>([this](Caller caller, ReportBackup report) -> Task<std::monostate> {
        note(caller, std::move(report.status));
        co_return {};
      }));
  handlers_.push_back(rpc.serve<ListBackups>([this](Caller, ListBackups) -> Task<ListBackups::Reply> {
    ListBackups::Reply all;
    for (const auto& [status, at] : heard_) all.push_back({status, rpc_.runtime().now() - at});
    co_return all;
  }));
}

void StatusBoard::note(const Caller& caller, BackupStatus status) {
  const auto earlier = std::ranges::find(heard_, status.id, [](const Heard& one) { return one.status.id; });
  if (earlier != heard_.end()) {
    if (earlier->status.sequence >= status.sequence) return;
    heard_.erase(earlier);
  }
  if (heard_.size() == kRememberedMax) heard_.erase(heard_.begin());
  if (listener_) listener_(caller, status);

  Runtime& runtime = rpc_.runtime();
  if (status.state == kFailed) ++runtime.metrics()["backups_failed_total"];
  if (status.state == kSucceeded)
    runtime.metrics()["backup_last_success_timestamp_seconds"] = runtime.wall_time().time_since_epoch() / 1s;
  for (std::string* text : {&status.location, &status.name, &status.error})
    *text = format::printable(*text, kTextBytesMax);
  heard_.push_back({std::move(status), runtime.now()});
}

Schema StatusBoard::columns() {
  constexpr Type kText{TypeId::kText};
  constexpr Type kBigint{TypeId::kBigint};
  return {{"location", kText},
          {"state", kText},
          {"backup", kText},
          {"error", kText},
          {"began_at", {TypeId::kTimestamp}},
          {"elapsed", {TypeId::kInterval}},
          {"partitions", kBigint},
          {"partitions_saved", kBigint},
          {"written_bytes", kBigint}};
}

Task<Batch> StatusBoard::list(std::shared_ptr<const catalog::State> state, std::string user) const {
  BatchBuilder rows(types_of(columns()));
  if (!state->allows(user, Right::kAdmin)) co_return rows.view();
  std::map<std::pair<Timestamp, uint64_t>, KnownBackup> newest;
  const std::vector<catalog::NodeDef>& nodes = state->nodes;
  co_await for_each_index(rpc_.runtime(), nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    const Result<ListBackups::Reply> reply = co_await rpc_.call(nodes[i].address, ListBackups{}, kPatience);
    if (!reply) co_return;
    for (const KnownBackup& backup : *reply) {
      KnownBackup& kept = newest[{backup.status.began_at, backup.status.id}];
      if (backup.status.sequence >= kept.status.sequence) kept = backup;
    }
  });
  for (const auto& [key, backup] : newest) append(backup, rows);
  co_return rows.view();
}

}  // namespace millrace::backup
