#include "backup/node/doubtful_rows.h"

#include <algorithm>
#include <cstring>

#include "column/flags.h"
#include "format/print.h"

namespace millrace::backup {
namespace {

using partition::DoubtfulRows;

constexpr std::string_view kNeedsOperator = "55000";

// The other half of a digest has its tag, which is weaker.
uint64_t hash_of(Int128 digest) { return static_cast<uint64_t>(digest >> 64); }

bool has_hash(const Bytes& packed, uint64_t hash) {
  const auto hash_at = [&](size_t place) {
    uint64_t stored = 0;
    std::memcpy(&stored, packed.data() + place * sizeof stored, sizeof stored);
    return stored;
  };
  return std::ranges::binary_search(std::views::iota(size_t{0}, packed.size() / sizeof hash), hash, {},
                                    hash_at);
}

}  // namespace

void ErasedKeyList::add(const Batch& receipts) {
  for (size_t row = 0; row < receipts.rows; ++row) {
    if (const lsm::RuleTerms terms = lsm::RuleTerms::of(receipts, row);
        !terms.names_arrivals() && !terms.redates())
      hashes_.push_back(hash_of(receipts.columns[0].as<Int128>()[row]));
  }
}

Bytes ErasedKeyList::packed() {
  std::ranges::sort(hashes_);
  Buffer all;
  for (const uint64_t hash : hashes_) all.put(hash);
  return all.share();
}

bool ErasedInvalidRows::covers(const std::optional<Batch>& key) const {
  if (key && keys_) return has_hash(*keys_, hash_of(hasher_.digest_of(*key, 0)));
  if (doubtful_ != DoubtfulRows::kAsk) return doubtful_ == DoubtfulRows::kErase;
  throw Error(
      kNeedsOperator,
      "keys were erased after the backup, and nothing shows whose some of its invalid rows are, so nothing "
      "was restored: add --doubtful-rows=erase to leave out their text, or --doubtful-rows=keep and then "
      "erase those keys again");
}

void ErasedWindows::add(const Batch& receipts) {
  with_cut_.add(receipts);
  whole_.add(receipts.take(rows_where(receipts.rows, [&](size_t row) {
    return lsm::RuleTerms::of(receipts, row).times.begin == kBeginningOfTime;
  })));
}

Rows ErasedWindows::among(const Batch& keys, const Column& window_ends) const {
  Rows rows = taken().among(keys, window_ends);
  if (doubtful_ != DoubtfulRows::kAsk || rows.empty()) return rows;
  const Rows sure = whole_.among(keys, window_ends);
  if (sure.size() == rows.size()) return rows;
  const uint32_t cut = *std::ranges::mismatch(rows, sure).in1;
  throw Error(
      kNeedsOperator,
      "a key was erased after the backup up to a time inside the saved window that ends at {}, whose row "
      "cannot be divided, so nothing was restored: add --doubtful-rows=erase to lose the key's later share "
      "too, or --doubtful-rows=keep to keep the erased one",
      format::to_rfc3339(window_ends.as<int64_t>()[cut]));
}

}  // namespace millrace::backup
