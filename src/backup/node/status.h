// How backups are going. The command that takes one tells every node, and they keep that in memory.
#pragma once

#include "base/rpc.h"
#include "catalog/model/state.h"

namespace millrace::backup {

struct BackupStatus {
  enum class State : uint8_t { kRunning, kSucceeded, kFailed };

  uint64_t id = 0;
  uint64_t sequence = 0;  // Of the command's reports.
  State state = State::kRunning;
  std::string location;  // Without credentials.
  std::string name;      // Once it has succeeded.
  std::string error;
  Timestamp began_at;
  Duration elapsed{};
  uint64_t partitions = 0;
  uint64_t partitions_saved = 0;
  uint64_t written_bytes = 0;
};

struct ReportBackup {
  static constexpr std::string_view kName = "backup.report";
  static constexpr Duration kPeriod = 1s;
  using Reply = std::monostate;

  BackupStatus status;

  Permission permission() const { return {Right::kAdmin}; }
};

// A node's memory of the latest backups, and the rows of millrace.backups.
class StatusBoard {
 public:
  explicit StatusBoard(Rpc& rpc);

  using Listener = std::function<void(const Caller&, const BackupStatus&)>;
  // Hears each report that is newer than the last of its backup.
  void set_listener(Listener listener) { listener_ = std::move(listener); }

  static Schema columns();
  // What any node that answers knows, or nothing unless `user` is an administrator.
  Task<Batch> list(std::shared_ptr<const catalog::State> state, std::string user) const;

 private:
  struct Heard {
    BackupStatus status;
    Instant at;
  };

  void note(const Caller& caller, BackupStatus status);

  Rpc& rpc_;
  Listener listener_;
  std::vector<Heard> heard_;  // The last is the most recently heard of.
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace millrace::backup
