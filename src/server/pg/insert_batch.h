// Drivers send a batch as one Execute for each row, without waiting for answers. Run one by one, each would
// wait for its own commit. So those that have arrived together are put off, and then run as one INSERT.
#pragma once

#include "server/pg/runner.h"

namespace millrace::server::pg {

class InsertBatch {
 public:
  InsertBatch(Wire& wire, query::Session& session, Runner& runner)
      : wire_(wire), session_(session), runner_(runner) {}

  // While it is not, nothing may be flushed, since the answers so far have gaps.
  bool empty() const { return answer_offsets_.empty(); }
  bool full() const { return answer_offsets_.size() >= kExecutesMax; }

  // Whether a portal's Execute can join those that are waiting.
  bool accepts(const Portal& portal) const;
  // Takes the portal's parameters, and notes where in the output its answer belongs.
  void add(Portal& portal);

  // Fills in the answers. If it throws, the output ends where the first of them belonged, as if that Execute
  // had failed and the messages after it had been skipped.
  Task<> run();

 private:
  static constexpr size_t kExecutesMax = 1000;

  Wire& wire_;
  query::Session& session_;
  Runner& runner_;
  query::Prepared prepared_;
  std::vector<std::vector<Column>> parameters_;
  std::vector<size_t> answer_offsets_;
};

}  // namespace millrace::server::pg
