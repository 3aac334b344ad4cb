// Keeps roll-ups saved. Each falls to the merger of one of its table's shards.
#pragma once

#include "feed/client.h"
#include "window/definition/context.h"

namespace millrace::window {

// What a VACUUM or an erasure waits for. Each number is a restatement.
struct Rewriting {
  uint32_t saved = 0;
  // The patches through this are folded in, and the windows that it knew as closed are saved.
  uint32_t folded = 0;
  Since<7> since_7;
  bool is_urgent = false;  // The node's savers then go without their rests.
};

// It only ever follows the table's clock, which holds how far each has come. So a new merger goes on from
// there, and repeats what its predecessor had not reported.
class Savers {
 public:
  explicit Savers(const Context& context);
  ~Savers();

  // False unless this node saves that roll-up, and is done.
  bool rewrite(partition::TableId saved_in, Rewriting wanted);

 private:
  class Saver;

  // Changed windows are saved again by one saver at a time, a second's work at most, and then all rest.
  class Resaving {
   public:
    explicit Resaving(Runtime& runtime) : runtime_(runtime), usual_(runtime, 1), for_vacuum_(runtime, 1) {}

    Task<Turns::Turn> take_turn(bool is_for_vacuum);
    // There are no rests for a while.
    void hurry();

   private:
    Task<> rest(Turns::Turn turn, Instant until);

    Runtime& runtime_;
    Turns usual_;
    Turns for_vacuum_;  // Other tables' roll-ups may have much to save.
    Instant hurries_until_;
    Signal hurried_{runtime_};
    TaskScope rests_;
  };

  Task<> run();
  // Whether there are any roll-ups, on whichever node.
  bool follow_catalog();

  const Context& context_;
  feed::Client feeds_;
  Resaving resaving_;
  uint64_t catalog_version_ = 0;
  std::map<Address, std::set<ViewId>> left_to_this_node_;  // By nodes that have too little memory.
  std::map<partition::TableId, std::unique_ptr<Saver>> savers_;
  TaskScope tasks_;
};

}  // namespace millrace::window
