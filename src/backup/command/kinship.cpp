#include "backup/command/kinship.h"

#include <xxhash.h>

#include <algorithm>

namespace millrace::backup {
namespace {

using partition::Ancestry;

uint64_t original_of(const Ancestry& table) {
  return table.copied_from.empty() ? table.identity : table.copied_from.front();
}

}  // namespace

Ancestry ancestry_of(uint64_t cluster, partition::TableId table, Ancestry stored) {
  if (stored.identity == 0) stored.identity = XXH3_64bits_withSeed(&cluster, sizeof cluster, table) | 1;
  return stored;
}

Ancestry ancestry_of_copy(Ancestry original, uint64_t random) {
  original.copied_from.push_back(std::exchange(original.identity, random | 1));
  return original;
}

Kinship kinship(const Ancestry& table, const Ancestry& other) {
  if (other.identity == table.identity) return Kinship::kSame;
  // A restore before layout 8 kept only the secret, so nothing says how the two are related.
  if (original_of(other) != original_of(table)) return Kinship::kCopy;
  return std::ranges::count(other.copied_from, table.identity) > 0 ? Kinship::kCopy : Kinship::kOther;
}

}  // namespace millrace::backup
