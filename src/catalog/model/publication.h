// A publication, which sends a view's results to Kafka or to a webhook, or a table's records to a lake (see
// lakes.h). Its table's clock keeps its cursor.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/codec.h"
#include "base/time.h"

namespace millrace::catalog {

struct PublicationDef {
  static constexpr size_t kCountMax = 100;

  struct Secret {
    std::string bytes;
    bool is_encrypted = false;  // Unless the cluster has no secret of its own.
  };

  uint32_t id = 0;
  std::string name;
  uint32_t view = 0;     // Of a lake, its table.
  uint64_t version = 0;  // Raised by every change.
  bool is_enabled = true;
  Timestamp from = kBeginningOfTime;  // It sends the windows that end after this,
  // but for those that start before this, which retention had cut into when `from` was set.
  Timestamp retained_from = kBeginningOfTime;
  std::optional<Duration> hold_max;  // See partition::PublicationDemand.
  // Of its destination. See docs/internals/formats/catalog.md.
  std::map<std::string, std::string> options;
  std::map<std::string, Secret> secrets;  // They never leave the nodes.
  Since<7> since_7;
  Timestamp created_at;
};

}  // namespace millrace::catalog
