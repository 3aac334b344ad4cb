// A group whose whole state is small enough to save in one piece, such as the catalog or a table clock.
#pragma once

#include <map>
#include <mutex>

#include "consensus/host.h"

namespace millrace::consensus {

// Called on the loop, as a StateMachine is.
class SmallMachine {
 public:
  virtual ~SmallMachine() = default;

  // Must be deterministic and must not throw. The result goes to the proposer.
  virtual Bytes apply(LogIndex index, Bytes command) = 0;
  virtual Bytes save() const = 0;
  // Replaces all state with what save() returned, here or on another replica.
  virtual void load(Bytes saved) = 0;
  virtual void on_leading(bool /*leading*/) {}
};

// Opens the group, and closes it when destroyed. It keeps the machine's state in the document at `path`,
// whose directory must exist, and repairs that from a peer if it is damaged. To delete the group, destroy
// this, call Host::drop() and remove the document.
class SmallGroup : private StateMachine {
 public:
  // Calls machine.load() before it returns, if there is a saved state.
  SmallGroup(Host& host, GroupId id, const GroupOptions& options, std::string path, SmallMachine& machine);
  ~SmallGroup() override;

  Group& group() const { return *group_; }

  // Proposes `command` and returns what apply() made of it. Fails with kUnavailable if this replica is not
  // leading or has no room, or if it stops leading first, in which case the command may still be applied.
  Task<Result<Bytes>> propose(Bytes command);

 private:
  void apply(LogIndex index, Bytes command) override;
  void on_leading(bool leading) override;
  LogIndex durable_index() const override { return durable_.index; }
  void persist_through(LogIndex index) override;
  Snapshot snapshot() override { return {.index = durable_.index, .meta = durable_.state}; }
  Task<> install(ReceivedSnapshot snapshot) override;

  struct Saved {
    LogIndex index = 0;
    Bytes state;
  };

  // Shared with the worker that writes the document, which must not do so after its owner has removed it.
  struct Latch {
    std::mutex mutex;
    bool closed = false;
  };

  Task<Result<>> write(Saved saved);
  Task<> persist(Saved saved);
  Task<> keep_file_young();
  void fail_proposals();

  Host& host_;
  GroupId id_;
  std::string path_;
  SmallMachine& machine_;
  Group* group_ = nullptr;
  std::shared_ptr<Latch> latch_ = std::make_shared<Latch>();
  Saved durable_;
  LogIndex applied_ = 0;
  bool writing_ = false;
  bool was_unread_ = false;  // The file could not be read at the start, and may be sound.
  Timer save_timer_;
  Signal written_;
  std::map<LogIndex, Future<Result<Bytes>>> proposals_;
  TaskScope tasks_;
};

}  // namespace millrace::consensus
