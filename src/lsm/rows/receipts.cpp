#include "lsm/rows/receipts.h"

#include <openssl/sha.h>
#include <xxhash.h>

namespace millrace::lsm {
namespace {

constexpr size_t kLatestMax = 256;

uint64_t fingerprint_of(const Batch& receipts, size_t row) {
  RuleTerms terms = RuleTerms::of(receipts, row);
  terms.position = 0;
  return XXH3_64bits_withSeed(&terms, sizeof terms,
                              static_cast<uint64_t>(receipts.columns[0].as<Int128>()[row] >> 64));
}

// Whether values that are equal have the same bytes.
bool has_one_spelling(Type type) {
  if (type.layout() == Layout::kString) return type.id != TypeId::kNumeric && type.id != TypeId::kJsonb;
  return type.layout() != Layout::kDouble && type.id != TypeId::kInterval;
}

// Its first half.
Int128 sha256_of(const Buffer& message) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> bytes{};
  SHA256(reinterpret_cast<const unsigned char*>(message.data()), message.size(), bytes.data());
  Int128 digest = 0;
  std::memcpy(&digest, bytes.data(), sizeof digest);
  return digest;
}

}  // namespace

Shape receipt_shape() { return {.types = RuleTerms::after({{TypeId::kUuid}}), .time = 3}; }

Batch receipts_for(const ErasureRules& rules) {
  BatchBuilder receipts(receipt_shape().types);
  if (rules.empty()) return receipts.view();
  const ErasedKeys hasher(rules.shape().secret.value());
  for (size_t row = 0; row < rules.rows().rows; ++row) {
    receipts[0].add(hasher.digest_of(rules.keys(), row));
    RuleTerms::of(rules.rows(), row).add_to(receipts, 1);
  }
  return receipts.view();
}

void Redating::add(const Batch& receipts) {
  for (size_t row = 0; row < receipts.rows; ++row) {
    const RuleTerms terms = RuleTerms::of(receipts, row);
    if (!terms.redates()) continue;
    Timestamp& time = made_by_.try_emplace(terms.made_at, kEndOfTime).first->second;
    time = std::min(time, terms.times.end);
  }
}

Batch Redating::applied_to(Batch receipts) const {
  if (made_by_.empty()) return receipts;
  const Batch digests{{receipts.columns[0]}, receipts.rows};
  BatchBuilder redated(receipt_shape().types);
  for (size_t row = 0; row < receipts.rows; ++row) {
    RuleTerms terms = RuleTerms::of(receipts, row);
    if (const auto time = made_by_.find(terms.made_at);
        time != made_by_.end() && terms.times.begin == kBeginningOfTime) {
      terms.made_at = time->second;
      terms.times.end = std::min(terms.times.end, terms.made_at);
    }
    terms.add_with_key(redated, digests, row);
  }
  return redated.view();
}

Int128 ErasedKeys::digest_of(const Batch& keys, size_t row) const {
  uint64_t hash = 0;
  Buffer message;
  message.put(secret_);
  for (const Column& column : keys.columns) {
    const Column value = column.slice(row, row + 1);
    mix_hashes(value, {&hash, 1});
    if (has_one_spelling(value.type))
      encode(message, value.type.layout() == Layout::kString ? value.string(0) : value.values.view());
  }
  message.put(hash);
  return (sha256_of(message) & ~Int128{UINT32_MAX}) | tag_of(secret_, static_cast<uint32_t>(hash));
}

int64_t ErasedKeys::text_digest(std::string_view text) const {
  Buffer message;
  message.put(secret_);
  message.append(text);
  return static_cast<int64_t>(sha256_of(message)) & (micros(kEndOfTime) - 1);
}

void ErasedKeys::note_latest(uint32_t tag, Timestamp end) {
  if (end <= older_end_) return;
  Timestamp& known = latest_.try_emplace(tag, end).first->second;
  known = std::max(known, end);
  if (latest_.size() < kLatestMax) return;
  std::vector<Timestamp> ends;
  for (const auto& [other, its_end] : latest_) ends.push_back(its_end);
  std::ranges::nth_element(ends, ends.begin() + kLatestMax / 2);
  older_end_ = ends[kLatestMax / 2];
  erase_if(latest_, [this](const auto& entry) { return entry.second <= older_end_; });
}

void ErasedKeys::add(const Batch& receipts) {
  for (size_t row = 0; row < receipts.rows; ++row) {
    const Int128 digest = receipts.columns[0].as<Int128>()[row];
    const RuleTerms terms = RuleTerms::of(receipts, row);
    if (!fingerprints_.insert(fingerprint_of(receipts, row)).second) continue;
    if (terms.names_arrivals()) {
      texts_.insert(terms.text_digest());
      continue;
    }
    const TimeRange times = terms.times;
    if (times.begin == kBeginningOfTime) {
      Timestamp& before = before_.try_emplace(digest, times.end).first->second;
      before = std::max(before, times.end);
    } else {
      later_.emplace(digest, times);
    }
    tags_.insert(static_cast<uint32_t>(digest));
    note_latest(static_cast<uint32_t>(digest), times.end);
    end_ = std::max(end_, times.end);
  }
}

bool ErasedKeys::has(const Batch& receipts, size_t row) const {
  return fingerprints_.contains(fingerprint_of(receipts, row));
}

size_t ErasedKeys::memory_bytes() const {
  const auto bytes_of = []<class Table>(const Table& table) {
    return table.bucket_count() * (sizeof(typename Table::value_type) + 1);
  };
  constexpr size_t kNodeBytes = 64;
  return bytes_of(before_) + bytes_of(fingerprints_) + bytes_of(tags_) + bytes_of(texts_) +
         later_.size() * kNodeBytes;
}

Rows ErasedKeys::with_known_tags(const Batch& keys) const {
  const std::vector<uint64_t> hashes = hash_rows(keys, consecutive(keys.columns.size()));
  Rows rows;
  for (uint32_t row = 0; row < keys.rows; ++row) {
    if (tags_.contains(tag_of(secret_, static_cast<uint32_t>(hashes[row]))) &&
        std::ranges::none_of(keys.columns, [row](const Column& column) { return column.is_null(row); }))
      rows.push_back(row);
  }
  return rows;
}

Rows ErasedKeys::among(const Batch& keys, const Column& times) const {
  Rows rows = with_known_tags(keys);
  // A key that goes on after its erasure may have most of the rows.
  std::optional<uint32_t> digested;
  Int128 digest = 0;
  std::erase_if(rows, [&](uint32_t row) {
    const Timestamp time = timestamp(times.as<int64_t>()[row]);
    if (time >= end_) return true;
    if (!digested || compare_keys(keys, *digested, keys, row) != 0)
      digest = digest_of(keys, digested.emplace(row));
    if (const auto before = before_.find(digest); before != before_.end() && time < before->second)
      return false;
    const auto [first, last] = later_.equal_range(digest);
    return std::none_of(first, last, [time](const auto& rule) { return rule.second.contains(time); });
  });
  return rows;
}

}  // namespace millrace::lsm
