// From Kafka messages to records, by a subscription's transform.
#pragma once

#include "kafka/decode.h"
#include "kafka/settings.h"
#include "query/command/transform.h"

namespace millrace::kafka {

// Throws if it does not fit the table.
query::Transform bind_transform(const Settings& settings, const partition::TableDef& table);

// As decode(). A message gives all its records or none, and is set aside as an object of its columns.
Decoded transform(const MessageList& messages, const TopicPartition& partition, Contents& contents,
                  const query::Transform& select, const std::shared_ptr<query::QueryPool>& pool,
                  size_t bytes_max);

}  // namespace millrace::kafka
