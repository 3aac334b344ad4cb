// Publishes `readings` to a lake, and checks each state of its files.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Lake {
 public:
  explicit Lake(Stage& stage);

  std::string create_statement() const;
  void note_created() { first_ = stage_.scenario.kept_from(stage_.world.elapsed()); }
  void tick();
  // Empty if the files have all that was known by `due`, of the periods that end by `through`. Otherwise,
  // what they lack.
  std::string outdated(Moment due, Timestamp through) const;

 private:
  struct Stored {
    Row row;
    std::string file;
  };

  void take_file(const std::string& name, const Bytes& contents);
  void take_manifest(const Bytes& contents) const;
  void note_vacuum(Moment began);
  // Whether an erasure that was known by then must reach the record's file.
  bool is_erased(const Key& key, Moment by) const;
  std::string fault_in(const Key& key, const Ledger::History& history, Moment due) const;

  Stage& stage_;
  LakeStore& store_;
  const bool has_faults_;  // Of the store's own.
  const Duration period_;
  const Duration rewrite_every_;
  Timestamp first_;  // Earlier periods may have been past the retention from the start.
  std::map<std::string, std::vector<Key>> files_;
  std::map<Key, Stored> rows_;
  Moment purged_by_{};  // A VACUUM that began then has returned.
};

}  // namespace millrace::simulation
