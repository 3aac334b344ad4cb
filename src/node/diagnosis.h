// What keeps a cluster's groups from going on, and what a recovery would do about it.
#pragma once

#include "catalog/model/incarnation.h"
#include "node/survey.h"

namespace millrace::node {

// A group that cannot go on unless a loss is accepted.
struct StuckGroup {
  enum class Source : uint8_t {
    kTrustedLog,   // Of a survivor that remembers all that it acknowledged.
    kDoubtfulLog,  // The survivors' disks may be old or empty.
    kFiles,        // A survivor awaits a snapshot that none can give, so the best copy goes on alone.
    kNothing,      // No replica is left, so it begins again on other nodes.
    kNone,         // Its only copies are damaged, and there is no other node. It cannot go on.
  };

  consensus::GroupId id;
  std::string name;
  Source source = Source::kTrustedLog;
  std::vector<Address> voters;    // As in consensus::Rescue.
  std::vector<Address> replaced;  // Survivors whose copies are of no use.
  std::set<Address> gone;
};

struct Diagnosis {
  explicit Diagnosis(Survey surveyed);

  // A node that has stopped counts as silent, unless all that answer have.
  Survey survey;
  std::map<Address, std::string> stopped;  // With the reason.
  bool all_have_stopped = false;
  std::set<Address> silent;       // Without those that have been given up already.
  std::set<Address> still_heard;  // Those among them that some survivor hears.
  std::vector<StuckGroup> stuck;

  bool is_recovering() const;
  // Whether a survivor holds anything of a group that is stuck.
  bool holds_stuck_data(const Address& node) const;
};

// It gives up all silent nodes. `random` is called for the id of the incarnation.
catalog::RecoveryPlan plan_recovery(const Diagnosis& diagnosis, Timestamp now,
                                    const std::function<uint64_t()>& random);

}  // namespace millrace::node
