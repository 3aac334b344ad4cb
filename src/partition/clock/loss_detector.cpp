#include "partition/clock/loss_detector.h"

namespace millrace::partition {

bool LossDetector::follow(const Leading& leading) {
  if (leading.partition >= reached.size()) reached.resize(leading.partition + 1);
  consensus::EntryId& known = reached[leading.partition];
  if (leading.term < known.term) return true;
  const bool went_back = leading.term > known.term && leading.inherited < known.index;
  const bool was_announced = leading.last_loss > known.term;
  known = {leading.term, std::max(went_back ? 0 : known.index, leading.last_command)};
  return !went_back || was_announced;
}

bool LossDetector::raise(Timestamp partition_seal, uint32_t partition_restated) {
  const bool is_further = partition_seal > seal || partition_restated > restated;
  seal = std::max(seal, partition_seal);
  restated = std::max(restated, partition_restated);
  return is_further;
}

}  // namespace millrace::partition
