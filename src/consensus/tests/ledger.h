// A state machine for tests: a list of commands, kept in immutable files as an LSM tree keeps its rows.
#pragma once

#include <map>

#include "consensus/host.h"

namespace millrace::consensus {

// What all replicas of a group, past and present, have applied. They must agree.
struct History {
  std::map<LogIndex, std::string> commands;
  std::map<Term, Address> leaders;
  std::vector<std::string> violations;
};

class Ledger : public StateMachine {
 public:
  using Commands = std::map<LogIndex, std::string>;

  Ledger(Host& host, GroupId id, GroupOptions options, History& history);
  ~Ledger() override { host_.close(id_); }

  Group& group() const { return *group_; }
  const Commands& commands() const { return commands_; }
  // True once the command is committed. False if this replica does not lead, or stops.
  Task<bool> write(std::string command);

  // Drops the replica, and opens an empty one in its place.
  void start_over();

  bool jammed = false;  // It does not persist.
  bool cramped = false;
  LogIndex awaited = 0;  // It does not persist until it has applied this.

  bool short_of_memory() const override { return cramped; }
  LogIndex awaited_index() const override { return awaited; }
  void apply(LogIndex index, Bytes command) override;
  void on_leading(bool leading) override;
  LogIndex durable_index() const override { return manifest_.index; }
  void persist_through(LogIndex index) override;
  Snapshot snapshot() override;
  Task<> install(ReceivedSnapshot snapshot) override;

 private:
  struct Manifest {
    LogIndex index = 0;
    std::vector<std::string> files;
  };

  Disk& disk() const { return host_.runtime().disk(); }
  std::string path(const std::string& name) const { return directory_ + "/" + name; }
  std::string new_name() const { return fmt::format("{:x}", host_.runtime().random()); }
  Commands read_files(const std::vector<std::string>& paths) const;
  void adopt(Manifest manifest);
  void check_against_history();

  Host& host_;
  GroupId id_;
  GroupOptions options_;
  History& history_;
  std::string directory_;
  Manifest manifest_;
  Commands commands_;
  Group* group_ = nullptr;
  std::map<LogIndex, std::pair<std::string, Future<bool>>> writes_;
  Timer flush_;
};

}  // namespace millrace::consensus
