// What a scan has read, for EXPLAIN ANALYZE.
#pragma once

#include <cstdint>

namespace millrace::query {

struct Scanned {
  Scanned& operator+=(const Scanned& more) {
    records += more.records;
    summaries += more.summaries;
    return *this;
  }

  uint64_t records = 0;
  uint64_t summaries = 0;
};

}  // namespace millrace::query
