#include "server/pg/insert_batch.h"

namespace millrace::server::pg {

bool InsertBatch::accepts(const Portal& portal) const {
  // Where rows may be set aside without an error, only running each alone tells how many of its own were
  // saved.
  if (portal.execution || !portal.prepared.rows_per_execution || session_.sets_invalid_aside()) return false;
  return empty() || portal.prepared.runs_like(prepared_);
}

void InsertBatch::add(Portal& portal) {
  if (empty()) prepared_ = portal.prepared;
  parameters_.push_back(std::move(portal.parameters));
  answer_offsets_.push_back(wire_.out().size());
}

Task<> InsertBatch::run() {
  const std::vector<size_t> offsets = std::exchange(answer_offsets_, {});
  const std::string others(wire_.out().view().substr(offsets.front()));
  wire_.out().truncate(offsets.front());
  co_await runner_.guarded(session_.execute_batch(prepared_, std::exchange(parameters_, {})));

  const std::string tag = fmt::format("INSERT 0 {}", *prepared_.rows_per_execution);
  for (size_t index = 0; index < offsets.size(); ++index) {
    wire_.send('C').text(tag);
    const size_t size = index + 1 < offsets.size() ? offsets[index + 1] - offsets[index] : std::string::npos;
    wire_.out().append(std::string_view(others).substr(offsets[index] - offsets.front(), size));
  }
}

}  // namespace millrace::server::pg
