// Publications on one node.
#pragma once

#include "consensus/host.h"
#include "publication/lake/sender.h"
#include "publication/lake/writer.h"
#include "query/service.h"

namespace millrace::publication {

// Each is sent by the leader of one partition of its table. So senders spread, fail over and drain as
// partitions do.
class Service {
 public:
  // Has `queries` check the options of publications, and show millrace.publications.
  Service(Surroundings surroundings, consensus::Host& groups, query::Service& queries);

 private:
  Task<> keep_placing();
  void place(const catalog::State& state);
  ListSenders::Reply list();
  void update_metrics();

  Surroundings surroundings_;
  consensus::Host& groups_;
  std::map<uint32_t, Sender> senders_;    // By the publication's id.
  std::map<uint32_t, LakeSender> lakes_;  // Likewise.
  LakeWriter lake_writer_{surroundings_};
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::publication
