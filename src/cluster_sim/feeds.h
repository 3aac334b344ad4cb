// The senders. Each keeps to the rules for a feed, and now and then stalls, dies, repeats itself, sends
// stragglers and conflicts, or resends through another node.
#pragma once

#include "cluster_sim/stage.h"
#include "feed/client.h"

namespace millrace::simulation {

class Feeds {
 public:
  explicit Feeds(Stage& stage);

  static std::string name(size_t feed) { return fmt::format("feed{}", feed); }
  void tick();
  // Nothing new is made, and each feed ends by stating `progress`.
  void finish(Timestamp progress) { last_progress_ = progress; }
  bool finished() const;

 private:
  struct Feed {
    Seat seat;
    sim::Machine* machine = nullptr;  // Of a native client. Others go through a node.
    Timestamp made_through = Scenario::kFirstEventTime;
    Timestamp claimed = Scenario::kFirstEventTime;  // The most progress that it has tried to state.
    Timestamp recorded = kBeginningOfTime;
    std::vector<Row> unanswered;
    Duration waited{};  // For the outcomes of those.
    uint64_t run = 0;
  };

  void start_native(size_t index);
  Task<> send_natively(size_t index, uint64_t run);
  Task<> send(size_t index, uint64_t run, feed::Client& client, partition::TablePtr table,
              sim::Machine& machine);
  Task<> send_request(size_t index, uint64_t run, feed::Client& client, partition::TablePtr table,
                      sim::Machine& machine);
  void make_readings(Feed& feed);
  void make_reading(Feed& feed, Timestamp time, bool straggles);
  Duration check_delay(const sim::Machine& sender, Duration sent_at, Duration waited_before) const;
  void note_progress(Feed& feed, Timestamp progress);

  Stage& stage_;
  std::vector<Feed> feeds_;
  std::optional<Timestamp> last_progress_;
};

}  // namespace millrace::simulation
