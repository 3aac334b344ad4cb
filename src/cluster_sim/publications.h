// Publishes a view to Kafka and to a webhook, and checks what arrives.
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
  void take_clear(const publication::TopicMessage& message);
  void take_request(const HttpRequest& request);

  Stage& stage_;
  const ViewSpec& view_;
  const bool has_faults_;  // Of the destinations' own.
  const bool is_log_;      // The Kafka publication's mode is append.
  const bool is_cut_;      // Kafka deletes its messages by age.
  Windows in_topic_;
  std::map<std::pair<Timestamp, int32_t>, std::string> last_rows_;  // In the topic, by end and group.
  Timestamp cut_through_ = kBeginningOfTime;  // Kafka has deleted messages of no later window.
  Windows at_webhook_;
  uint64_t sequence_ = 0;
  std::set<std::string> idempotency_keys_;
  std::vector<Sighting> seen_;
};

}  // namespace millrace::simulation
