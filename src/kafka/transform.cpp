#include "kafka/transform.h"

#include "format/bytea.h"
#include "format/parse.h"
#include "format/print.h"
#include "format/printable.h"
#include "format/readers/byte_order_mark.h"
#include "format/readers/local_times.h"

namespace millrace::kafka {
namespace {

enum MessageColumn : uint8_t { kKey, kValue, kHeaders, kTimestamp, kTopic, kPartition, kOffset };

// The rows of `message` are made so many at a time, and so stay in the cache.
constexpr size_t kRowsAtOnce = 2048;
constexpr size_t kBytesAtOnce = size_t{512} << 10;
constexpr int64_t kMillisMax = 253'402'300'799'999;  // The end of the year 9999.

Schema message_columns() {
  return {{"key", expr::kText},      {"value", expr::kJsonb},
          {"headers", expr::kJsonb}, {"timestamp", expr::kTimestamp},
          {"topic", expr::kText},    {"partition", expr::kInteger},
          {"offset", expr::kBigint}};
}

std::optional<int64_t> micros_of(const Message& message) {
  const int64_t millis = message.timestamp_millis;
  return millis >= 0 && millis <= kMillisMax ? std::optional(millis * 1000) : std::nullopt;
}

std::string as_json_string(std::string_view bytes) {
  return format::to_json_string(format::printable(bytes, SIZE_MAX) == bytes ? std::string(bytes)
                                                                            : format::print_bytea(bytes));
}

class Transformer {
 public:
  Transformer(const MessageList& messages, const TopicPartition& partition, Contents& contents,
              const query::Transform& select, const std::shared_ptr<query::QueryPool>& pool, size_t bytes_max)
      : messages_(messages),
        partition_(partition),
        contents_(contents),
        select_(select),
        pool_(pool),
        bytes_max_(bytes_max) {}

  Decoded run() && {
    for (size_t next = 0; next < messages_.size();) {
      BatchBuilder rows(types_of(message_columns()));
      std::vector<size_t> sources;
      for (bytes_ = 0; next < messages_.size() && sources.size() < kRowsAtOnce && bytes_ < kBytesAtOnce;
           ++next) {
        try {
          add_row(messages_[next], rows);
          sources.push_back(next);
        } catch (const Error& error) {
          for (const MessageColumn column : {kKey, kValue})
            rows[column].truncate(std::min(rows[column].size(), sources.size()));
          reject(messages_[next], error);
        }
      }
      for (uint32_t column = kKey; column <= kOffset; ++column) {
        if (!select_.uses(column)) rows[column].add_nulls(sources.size());
      }
      if (!sources.empty()) apply(rows.view(), sources);
    }
    if (records_) decoded_.records = records_->view();
    return std::move(decoded_);
  }

 private:
  std::string jsonb_of(const Message& message, const Wanted& wanted = {}) {
    const std::string_view json = contents_.json_of(message.value, wanted);
    return format::normalize_loaded_jsonb(format::without_byte_order_marks(json), true);
  }

  void add_row(const Message& message, BatchBuilder& rows) {
    const auto add_string = [&](MessageColumn column, std::string_view text) {
      bytes_ += text.size();
      rows[column].add_string(text);
    };
    if (select_.uses(kKey))
      message.key ? add_string(kKey, contents_.text_of(*message.key)) : rows[kKey].add_null();
    if (select_.uses(kValue)) add_string(kValue, jsonb_of(message, wanted_));
    if (select_.uses(kHeaders))
      add_string(kHeaders, message.headers.empty() ? "{}" : format::normalize_jsonb(message.headers));
    if (const std::optional<int64_t> micros = micros_of(message); select_.uses(kTimestamp))
      micros ? rows[kTimestamp].add(*micros) : rows[kTimestamp].add_null();
    if (select_.uses(kTopic)) add_string(kTopic, partition_.topic);
    if (select_.uses(kPartition)) rows[kPartition].add(partition_.number);
    if (select_.uses(kOffset)) rows[kOffset].add(message.offset);
  }

  // An error does not say which row caused it, so the rows are halved until one is left.
  void apply(const Batch& rows, std::span<const size_t> sources) {
    try {
      for (const Batch& records : select_.apply(rows, pool_)) keep(records);
      return;
    } catch (const format::MissingZone&) {
      throw;
    } catch (const Error& error) {
      // These are no fault of the message.
      if (error.is(sqlstate::kOutOfMemory) || error.is(sqlstate::kCancelled)) throw;
      if (rows.rows == 1) return reject(messages_[sources[0]], error);
    }
    const size_t half = rows.rows / 2;
    apply(rows.slice(0, half), sources.first(half));
    apply(rows.slice(half, rows.rows), sources.subspan(half));
  }

  void keep(const Batch& records) {
    if (!records_) records_.emplace(types_of(records));
    records_->append(records);
    if (records_->memory_bytes() <= bytes_max_) return;
    decoded_.earlier.push_back({to_bytes(records_->view())});
    records_.reset();
  }

  void reject(const Message& message, const Error& cause) {
    std::string value;
    try {
      value = jsonb_of(message);
    } catch (const Error&) {
      value = as_json_string(contents_.raw_form_of(message.value));
    }
    decoded_.reject(
        message.offset,
        fmt::format(
            R"({{"key": {}, "value": {}, "headers": {}, "timestamp": {}, "topic": "{}", "partition": {}, "offset": {}}})",
            message.key.transform(as_json_string).value_or("null"), value,
            message.headers.empty() ? "{}" : message.headers,
            micros_of(message).transform(format::to_rfc3339).transform(as_json_string).value_or("null"),
            partition_.topic, partition_.number, message.offset),
        cause.message());
  }

  const MessageList& messages_;
  const TopicPartition& partition_;
  Contents& contents_;
  const query::Transform& select_;
  const std::shared_ptr<query::QueryPool>& pool_;
  Wanted wanted_{.is_used = [this](std::string_view path) { return select_.uses(kValue, path); }};
  size_t bytes_max_;
  size_t bytes_ = 0;  // Of the rows that are being made.
  std::optional<BatchBuilder> records_;
  Decoded decoded_;
};

}  // namespace

query::Transform bind_transform(const Settings& settings, const partition::TableDef& table) {
  return {settings.transform, "message", message_columns(), table,
          settings.conventions.names_zone ? format::zone_name(settings.values.zone) : table.options.zone};
}

Decoded transform(const MessageList& messages, const TopicPartition& partition, Contents& contents,
                  const query::Transform& select, const std::shared_ptr<query::QueryPool>& pool,
                  size_t bytes_max) {
  return Transformer(messages, partition, contents, select, pool, bytes_max).run();
}

}  // namespace millrace::kafka
