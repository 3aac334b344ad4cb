// Publishes a view to Kafka and to a webhook, and checks what
// arrives.
#pragma once

#include "cluster_sim/results.h"
#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Publications {
 public:
  explicit Publications(Stage& stage);

  std::vector<std::string> create_statements() const;
  void tick();
  // Empty if both destinations have all that was known by `due`, of the windows through `through`. Otherwise,
  // which has not.
  std::string outdated(Moment due, Timestamp through) const;
  // Throws if a row was ever wrong.
  void judge_all() const;

 private:
  void note_row(Timestamp end, int32_t group, Totals totals);
  void take_message(const publication::TopicMessage& message);
  void take_request(const HttpRequest& request);

  Stage& stage_;
  const ViewSpec& view_;
  const bool has_faults_;  // Of the destinations' own.
  Windows in_topic_;
  std::map<std::string, std::string> last_messages_;  // By key.
  Windows at_webhook_;
  uint64_t sequence_ = 0;
  std::set<std::string> idempotency_keys_;
  std::vector<Sighting> seen_;
};

}  // namespace millrace::simulation
