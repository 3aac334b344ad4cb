// Lets a follower take its leader's components instead of making its own.
//
// Any replica's checkpoint, followed by the log after it, gives the same rows. So a follower leaves entries
// encoded, copies the files that the leader's latest manifest adds, adopts that manifest, and forgets the
// entries that it covers. Nothing but speed depends on this: a follower that must persist asks its leader to,
// and flushes for itself if that is of no use.
#pragma once

#include <set>

#include "lsm/background/contents.h"
#include "lsm/copy/component_transport.h"
#include "lsm/copy/messages.h"

namespace millrace::lsm {

class Upkeep;

class Mirror {
 public:
  Mirror(ComponentTransport& transport, std::string directory, Source source, Contents& contents,
         Upkeep& upkeep);

  // As a leader.
  ReadManifest::Reply offer_manifest(const Address& follower, const ReadManifest& request);
  ComponentPtr offer(uint64_t identity) const;

  // As a follower.
  void wake();
  // After an entry is deferred.
  void keep_following();
  // Before memory is changed other than by deferring.
  void stop_following();

 private:
  Task<> follow();
  bool ask_leader();
  // Returns whether the leader is worth waiting for.
  Task<bool> poll(Address source);
  Task<bool> await_log(Position position);
  bool can_adopt(const Checkpoint& checkpoint) const;
  Task<Components> gather(Address source, const Manifest& manifest);
  Task<ComponentPtr> fetch(Address source, ComponentInfo info);

  ComponentTransport& transport_;
  Runtime& runtime_;
  std::string directory_;
  Source source_;
  Contents& contents_;
  Upkeep& upkeep_;
  std::set<Address> followers_;
  uint64_t settled_version_ = 0;  // The last that was adopted, or found to be too old.
  Instant last_poll_;
  Instant last_entry_;
  bool poll_wanted_ = false;
  std::optional<Address> polled_;  // While a poll runs.
  size_t vain_polls_ = 0;          // In a row.
  Signal woken_;
  std::map<uint64_t, ComponentPtr> fetched_;  // By identity: copies that no manifest here names yet.
  std::vector<std::shared_ptr<void>> enrolments_;
  TaskScope scope_;
};

}  // namespace millrace::lsm
