#include "partition/replica/write_memory.h"

namespace millrace::partition {
namespace {

constexpr Duration kKeptFor = 2 * WriteId::kRepeatableFor;
// Every entry with a header carries them all.
constexpr size_t kBytesMax = 32 << 10;
constexpr size_t kWordBits = 64;

size_t bytes_of(const AppliedWrites::Last& last) { return (last.words.size() + 3) * sizeof(uint64_t); }

}  // namespace

WriteMemory::WriteMemory(Runtime& runtime, AppliedWrites& applied)
    : runtime_(runtime), applied_(applied), dropped_for_room_at_(runtime.now()) {
  for (const auto& [lane, last] : applied.of_lane) noted_at_[lane] = runtime.now();
}

bool WriteMemory::has_taken_effect(const RowIds& ids, uint32_t row) const {
  const auto found = applied_.of_lane.find(ids.write.lane);
  if (found == applied_.of_lane.end() || found->second.sequence != ids.write.sequence) return false;
  const auto& [sequence, full_words, words] = found->second;
  const size_t word = ids.numbers[row] / kWordBits;
  return word < full_words || (word - full_words < words.size() &&
                               (words[word - full_words] >> ids.numbers[row] % kWordBits & 1) != 0);
}

std::optional<Outcome> WriteMemory::earlier_outcome(const Write& write, uint32_t row) const {
  if (!write.ids) return std::nullopt;
  if (has_taken_effect(*write.ids, row)) return write.replacements ? Outcome::kCorrected : Outcome::kSaved;
  const auto last = applied_.of_lane.find(write.ids->write.lane);
  const bool is_given_up =
      last != applied_.of_lane.end() && last->second.sequence > write.ids->write.sequence;
  return is_given_up || (write.is_repeat && applied_.lacks_some) ? std::optional(Outcome::kUnacknowledged)
                                                                 : std::nullopt;
}

bool WriteMemory::note(const Part& part) {
  const Write& write = *part.write;
  if (!write.ids) return false;
  const WriteId id = write.ids->write;
  bool has_changed = false;
  for (const uint32_t row : part.rows) {
    const Outcome outcome = write.outcomes.of_rows[row];
    if ((outcome != Outcome::kSaved && outcome != Outcome::kCorrected) || has_taken_effect(*write.ids, row))
      continue;
    AppliedWrites::Last& last = applied_.of_lane[id.lane];
    if (last.sequence > id.sequence) return false;
    if (last.sequence < id.sequence) last = {id.sequence};
    const size_t word = write.ids->numbers[row] / kWordBits - last.full_words;
    last.words.resize(std::max(last.words.size(), word + 1));
    last.words[word] |= uint64_t{1} << write.ids->numbers[row] % kWordBits;
    for (; !last.words.empty() && last.words.front() == UINT64_MAX; ++last.full_words)
      last.words.erase(last.words.begin());
    has_changed = true;
  }
  if (has_changed) noted_at_[id.lane] = runtime_.now();
  return has_changed;
}

void WriteMemory::forget_old() {
  const Instant now = runtime_.now();
  size_t bytes = 0;
  for (const auto& [lane, last] : applied_.of_lane) bytes += bytes_of(last);
  applied_.lacks_some &= now - dropped_for_room_at_ < kKeptFor;
  while (!applied_.of_lane.empty()) {
    // A restore can bring lanes that this leader has not noted. They count as old.
    const auto oldest = std::ranges::min_element(applied_.of_lane, {}, [&](const auto& entry) {
      return noted_at_.try_emplace(entry.first, now - kKeptFor).first->second;
    });
    if (now - noted_at_[oldest->first] < kKeptFor) {
      if (bytes <= kBytesMax) return;
      applied_.lacks_some = true;
      dropped_for_room_at_ = now;
    }
    bytes -= bytes_of(oldest->second);
    noted_at_.erase(oldest->first);
    applied_.of_lane.erase(oldest);
  }
}

}  // namespace millrace::partition
