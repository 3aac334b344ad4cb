#include "kafka/run.h"

#include "format/readers/byte_order_mark.h"
#include "format/readers/json_object.h"
#include "format/scan.h"

namespace millrace::kafka {
namespace {

format::ReadOptions with_syntax(format::ReadOptions options, format::Syntax syntax) {
  options.syntax = syntax;
  options.keep_invalid = true;
  return options;
}

}  // namespace

Run::Run(format::ReadOptions options, int64_t first_offset)
    : options_(std::move(options)),
      reader_(with_syntax(options_, format::Syntax::kNdjson)),
      first_offset_(first_offset) {}

MessageList Run::add(const MessageList& messages, Contents& contents) {
  const Wanted wanted{nulls_with_columns(options_)};
  MessageList alone;
  Buffer lines;
  for (size_t i = 0; i < messages.size(); ++i) {
    const Message message = messages[i];
    std::vector<std::string_view> records;
    try {
      records =
          records_in(format::trim(format::without_byte_order_marks(contents.json_of(message.value, wanted))));
    } catch (const Error&) {
      records.clear();  // Read alone, it gets its cause.
    }
    if (records.empty()) {
      alone.add(message);
      continue;
    }
    if (records.size() > 1 || sources_.empty() || sources_.back().is_one_message ||
        offset_of(next_row_) != message.offset)
      sources_.push_back({next_row_, message.offset, records.size() > 1});
    next_row_ += records.size();
    for (const std::string_view record : records) {
      std::ranges::replace_copy_if(
          record, lines.extend(record.size()), [](char c) { return c == '\n' || c == '\r'; }, '\t');
      lines.put('\n');
    }
  }
  has_more_ = !lines.empty();
  if (has_more_) reader_.push(lines.share());
  return alone;
}

// None if it is to be read alone.
std::vector<std::string_view> Run::records_in(std::string_view json) const {
  const bool is_one_object = json.starts_with('{') && format::measure_json(json).size == json.size();
  if (!is_one_object && !((json.starts_with('{') || json.starts_with('[')) && needs_others(json))) return {};
  std::vector<std::string_view> records;
  if (json.starts_with('[')) json.remove_prefix(1);
  for (size_t at = 0; (at = json.find_first_not_of("], \t\r\n", at)) != std::string_view::npos;) {
    const size_t size = json[at] == '{' ? format::measure_json(json.substr(at)).size : 0;
    if (size == 0 || size >= format::kRecordBytesMax) return {};
    records.push_back(json.substr(at, size));
    at += size;
  }
  return records;
}

// One that places its own times may be sent twice, and must then give the same.
bool Run::needs_others(std::string_view json) const {
  format::RecordReader reader(with_syntax(options_, format::Syntax::kJson));
  reader.push(Bytes::copy_of(json));
  reader.finish();
  format::ClockChanges changes(options_.values.zone);
  while (const std::optional<format::Records> records = reader.next()) {
    if (!records->rest_on_others || records->batch.rows == 0) continue;
    for (const int64_t time : records->batch.columns[*options_.event_time].as<int64_t>()) {
      const std::optional<format::ClockChange>& change = changes.near(time);
      if (change && time < change->at && time >= change->at - change->back_by) return false;
    }
  }
  return true;
}

void Run::end() {
  reader_.finish();
  has_more_ = true;
}

void Run::take(Decoded& decoded, size_t bytes) {
  for (size_t taken = 0; has_more_ && taken < bytes;) {
    std::optional<format::Records> records = reader_.next();
    has_more_ = records.has_value();
    if (!records) break;
    taken += records->batch.memory_bytes();
    for (const format::InvalidRecord& record : records->invalid) {
      taken += record.raw.size() + record.cause.message().size();
      decoded.reject(offset_of(record.row), record);
    }
    if (records->batch.rows > 0)
      decoded.earlier.push_back({to_bytes(records->batch), std::move(records->spellings)});
  }
}

int64_t Run::offset_of(uint64_t row) const {
  const Source& source = *std::prev(std::ranges::upper_bound(sources_, row, {}, &Source::first_row));
  return source.first_offset + (source.is_one_message ? 0 : static_cast<int64_t>(row - source.first_row));
}

bool Run::is_under_way(Timestamp now) const {
  const std::optional<format::ClockChange> change =
      format::ClockChanges(options_.values.zone).near(micros(now));
  return change && micros(now) >= change->at - 2 * change->back_by &&
         micros(now) < change->at + 3 * change->back_by;
}

}  // namespace millrace::kafka
