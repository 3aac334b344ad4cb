// Finds erased keys in invalid rows. If a row's key could not be parsed, nothing says for sure whose it is.
// It then mentions a key if its text has each of the key's values as a field or a word of its own.
// If that text is not all of its record, the rest may have had any value.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <set>

#include "partition/table/table.h"

namespace millrace::partition {

// Whether an invalid row is of a Kafka message, and does not say that it is one of several.
bool may_be_unmarked_part(std::string_view cause);

struct Mention {
  uint32_t key = 0;  // Where it is among the keys.
  // The row may as well be another key's. Only a JSON object that gives each column its value leaves no
  // doubt.
  bool is_doubtful = true;
};

class Mentions {
 public:
  // `keys` have the columns of the table's hash key, and no NULL.
  Mentions(const TableDef& table, const Batch& keys);

  // Where the one row of `key` is among the keys.
  std::optional<uint32_t> place_of(const Batch& key) const;
  // One of the keys that an invalid row mentions. Both texts are as <table>_aside shows them.
  std::optional<Mention> key_in(std::string_view raw, std::string_view cause) const;

 private:
  // Spellings of one column's values.
  class Patterns {
   public:
    void add(std::string_view pattern, uint32_t key);
    // Adds the keys whose patterns `text` has.
    void find(std::string_view text, std::set<uint32_t>& keys) const;
    // Whether all of `text` is a pattern of that key.
    bool spells(std::string_view text, uint32_t key) const;

   private:
    boost::unordered_flat_map<uint64_t, Rows> keys_;  // By the pattern's hash.
    std::set<size_t> lengths_;
  };

  struct KeyColumn {
    std::string name;
    Patterns words;
    Patterns bytes;  // As Avro and Protobuf write them.
  };

  Batch keys_;
  Rows order_;  // Sorts them.
  std::vector<KeyColumn> columns_;
};

}  // namespace millrace::partition
