#include "partition/clock/restatement_log.h"

#include <algorithm>

#include "partition/clock/layout_5.h"

namespace millrace::partition {

std::span<const Loss> RestatementLog::losses_after(uint32_t number) const {
  return {std::ranges::upper_bound(losses, number, {}, &Loss::number), losses.end()};
}

bool RestatementLog::has_forgotten(const Sighting& sighting) const {
  return std::ranges::any_of(resumptions, [&](const Resumption& resumption) {
    return sighting.resumed_in < resumption.term &&
           (sighting.seal > resumption.seal || sighting.restated > resumption.issued);
  });
}

RestatementLog RestatementLog::decode(Reader& in) {
  using millrace::decode;
  if (in.layout() < 6) return decode_listed_restatements(in);
  RestatementLog log{decode<uint32_t>(in),
                     decode<uint32_t>(in),
                     decode<ChangeHistory>(in),
                     decode<std::vector<Loss>>(in),
                     decode<std::vector<Resumption>>(in),
                     decode<uint32_t>(in),
                     decode<ChangeHistory>(in)};
  if (in.layout() < 7) return log;
  log.cut_windows = decode<ChangeHistory>(in);
  log.last_erasure = decode<uint32_t>(in);
  log.empty = decode<decltype(log.empty)>(in);
  return log;
}

}  // namespace millrace::partition
