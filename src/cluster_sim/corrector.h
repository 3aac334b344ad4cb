// A table whose few records are corrected by version, replayed, edited, deleted and erased, through any node.
//
// A record's values follow from its version, and every change moves its key forward: to a higher version, or
// to the deletion of that version, or to its erasure. So a change that is lost or undone shows as a step
// back.
#pragma once

#include "cluster_sim/change_follower.h"

namespace millrace::simulation {

class Corrector {
 public:
  static constexpr int32_t kKeys = 40;
  static constexpr std::string_view kColumns =
      "(id int, ts timestamptz, feeder int, load int, version int NOT NULL, meter int, note text, "
      "PRIMARY KEY (meter, ts))";

  static std::vector<std::string> create_statements();

  // The keys lie a second apart, and go round the meters.
  explicit Corrector(Stage& stage, std::string table = "corrected", int32_t meters = kKeys)
      : stage_(stage), table_(std::move(table)), meters_(meters) {}

  void tick();
  // Somebody else is about to erase it.
  void expect_erasure(int32_t meter);
  // Checks the table. False if the cluster could not answer.
  Task<bool> scan(size_t at);
  // Likewise, and checks its views and a subscriber against it.
  Task<bool> read_back(size_t at);
  // Runs VACUUM, and checks that no disk has a value of an erased record. Likewise.
  Task<bool> check_purge(size_t at);

 private:
  struct State {
    int32_t version = 0;  // Zero before the key's first record.
    bool is_deleted = false;

    auto operator<=>(const State&) const = default;
  };

  struct History {
    State reached;             // By what clients have been told.
    int32_t last_sent = 0;     // The highest version.
    int32_t last_deleted = 0;  // The highest that a deletion was sent for.
    bool may_be_erased = false;
    bool is_erased = false;
  };

  void note(int32_t id, State state);
  Task<> act(size_t at);
  Task<> write(size_t at, partition::TablePtr table);
  Task<> edit(size_t at, partition::TablePtr table);
  Task<> erase(size_t at);
  Task<> read_rollup(size_t at);

  Stage& stage_;
  std::string table_;
  int32_t meters_;
  std::array<History, kKeys> keys_;
  ChangeFollower follower_{stage_, "corrected_load"};
};

}  // namespace millrace::simulation
