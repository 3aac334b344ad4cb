// The feed of one run of `millrace feed`: when it opens, and whether it stays open at the end.
#pragma once

#include "feed/client.h"
#include "partition/clock/client.h"

namespace millrace::cli {

// A load without a name has a feed of its own, which ends with it. If it stops part way, it leaves a stand-in
// open. That is named after the first record of its last input, so a load of the mended input finds it.
class LoadFeed {
 public:
  struct Options {
    std::string name;
    bool is_live = false;
    bool keeps_open = false;
    bool resends = false;
  };

  LoadFeed(feed::Client& client, partition::TablePtr table, Options options);

  const std::string& name() const { return name_; }

  // These wait for a majority, as records do.
  Task<> open();
  // Call before sending the first records of each input.
  Task<> begin_input(Batch first_records);
  Task<> finish();

  // For a load that has failed or been interrupted. They do not wait for a majority.
  Task<> stop(bool saved_nothing);
  Task<> interrupt();
  // A line for the user if a feed stays open, and otherwise nothing.
  // `name` is the one that its table has now.
  std::string how_to_release(const std::string& name) const;

 private:
  Task<> patiently(std::function<Task<>()> action);
  Task<> try_to_open();
  Task<> close(std::string feed);
  Task<> leave_stand_in();

  feed::Client& client_;
  partition::Router& router_ = client_.router();
  partition::TablePtr table_;
  Options options_;
  std::string name_;
  std::optional<partition::KnownFeeds> before_;  // Set once the feed may have been opened.
  std::string stand_in_;
  std::string left_open_;
  TaskScope lease_;
};

}  // namespace millrace::cli
