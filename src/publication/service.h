// Publications on one node.
#pragma once

#include "consensus/host.h"
#include "publication/sender.h"
#include "query/service.h"

namespace millrace::publication {

// Each is sent by the leader of one partition of its view's table. So senders spread, fail over and drain as
// partitions do.
class Service {
 public:
  // Has `queries` check the options of publications, and show millrace.publications.
  Service(Surroundings surroundings, consensus::Host& groups, query::Service& queries);

 private:
  Task<> keep_placing();
  void place(const catalog::State& state);
  Task<ListSenders::Reply> list();
  void update_metrics();

  Surroundings surroundings_;
  consensus::Host& groups_;
  std::map<uint32_t, Sender> senders_;  // By the publication's id.
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::publication
