// Publishes a view, whose rows come and go with late records, to Kafka and to a webhook, and checks what
// arrives.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Publications {
 public:
  explicit Publications(Stage& stage);

  std::vector<std::string> create_statements() const;
  void tick() { stage_.nodes.destinations.is_faulty = !stage_.healed; }
  // Empty if both destinations have the last word on every window through `through`. Otherwise, which has
  // not. Needs Model::close().
  std::string difference(const Model& model, Timestamp through) const;
  // Throws if a row was ever wrong. Needs Model::close().
  void judge_all() const;

 private:
  using Windows = std::map<Timestamp, WindowRows>;  // By end.

  struct SeenRow {
    Timestamp end;
    int32_t group;
    Totals totals;
    Duration at;
  };

  void take_message(const publication::TopicMessage& message);
  void take_request(const HttpRequest& request);

  Stage& stage_;
  ViewSpec view_;  // But for its HAVING.
  Windows in_topic_;
  std::map<std::string, std::string> last_messages_;  // By key.
  Windows at_webhook_;
  uint64_t sequence_ = 0;
  std::set<std::string> idempotency_keys_;
  std::vector<SeenRow> seen_;
};

}  // namespace millrace::simulation
