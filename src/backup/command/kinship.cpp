#include "backup/command/kinship.h"

#include <xxhash.h>

#include <utility>

namespace millrace::backup {

using partition::Ancestry;

Ancestry ancestry_of(uint64_t cluster, partition::TableId table, Ancestry stored) {
  if (stored.identity == 0) stored.identity = XXH3_64bits_withSeed(&cluster, sizeof cluster, table) | 1;
  return stored;
}

Ancestry ancestry_of_copy(Ancestry original, uint64_t random) {
  original.copied_from.push_back(std::exchange(original.identity, random | 1));
  return original;
}

}  // namespace millrace::backup
