#include "kafka/decode.h"

#include <ranges>

#include "column/builder.h"
#include "format/printable.h"
#include "format/readers/byte_order_mark.h"
#include "format/readers/local_times.h"
#include "format/scan.h"

namespace millrace::kafka {
namespace {

class Decoder {
 public:
  Decoder(format::ReadOptions options, size_t bytes_max)
      : options_(std::move(options)), bytes_max_(bytes_max), records_(types_of(options_.schema)) {
    options_.keep_invalid = true;
  }

  void add(std::string_view payload) {
    const std::string_view text = format::trim(format::without_byte_order_marks(payload));
    if (text.empty()) return;
    // The usual message is one line, and many of those are parsed together.
    if (text.starts_with('{') && !text.contains('\n') && text.size() <= format::kRecordBytesMax) {
      lines_.append(text);
      lines_.put('\n');
      return;
    }
    read_lines();
    read_alone(payload);
  }

  Decoded finish() {
    read_lines();
    decoded_.records = records_.view();
    return std::move(decoded_);
  }

 private:
  void read_lines() {
    if (lines_.empty()) return;
    const Bytes lines = std::exchange(lines_, {}).share();
    try {
      read(lines, format::Syntax::kNdjson);
    } catch (const Error&) {  // One of them is not a single record, or cannot be read without the others.
      for (const auto line : std::views::split(format::trim(lines.view()), '\n'))
        read_alone(std::string_view(line));
    }
  }

  void read_alone(std::string_view payload) {
    const std::string_view text = format::trim(format::without_byte_order_marks(payload));
    try {
      if (!text.starts_with('{') && !text.starts_with('['))
        throw Error(sqlstate::kInvalidText, "the message is not a JSON object or array");
      read(Bytes::copy_of(text), format::Syntax::kJson);
    } catch (const format::MissingZone&) {
      throw;
    } catch (const Error& error) {
      reject_whole(payload, error);
    }
  }

  // Adds nothing if it throws.
  void read(const Bytes& text, format::Syntax syntax) {
    options_.syntax = syntax;
    format::RecordReader reader(options_);
    reader.push(text);
    reader.finish();
    std::vector<format::Records> runs;
    std::map<size_t, Bytes> packed;  // In place of those runs' batches.
    for (size_t bytes = 0; std::optional<format::Records> run = reader.next();) {
      bytes += run->batch.memory_bytes();
      if (bytes > bytes_max_ && run->batch.rows > 0)
        packed[runs.size()] = to_bytes(std::exchange(run->batch, {}));
      runs.push_back(std::move(*run));
    }
    // Which messages are polled together is chance, and a producer may repeat one. So their order proves
    // nothing about an hour that comes twice.
    if (syntax == format::Syntax::kNdjson && std::ranges::any_of(runs, &format::Records::rest_on_others))
      throw Error(sqlstate::kInvalidText, "messages must be read one by one");
    std::optional<Error> of_a_long_one;  // Whose raw text may be cut.
    for (size_t index = 0; format::Records& run : runs) {
      if (const auto found = packed.find(index++); found != packed.end()) {
        pack_records();
        decoded_.earlier.push_back({found->second, std::move(run.spellings)});
      } else if (run.batch.rows > 0) {
        decoded_.spellings.append(run.spellings, records_.size());
        records_.append(run.batch);
      }
      for (format::InvalidRecord& record : run.invalid) {
        if (syntax == format::Syntax::kJson && record.raw.size() + 4 > format::kRecordBytesMax) {
          of_a_long_one = record.cause;
        } else {
          reject(std::move(record.raw), record.cause);
        }
      }
    }
    if (of_a_long_one) reject_whole(text.view(), *of_a_long_one);
  }

  void pack_records() {
    if (records_.size() == 0) return;
    decoded_.earlier.push_back({to_bytes(records_.view()), std::exchange(decoded_.spellings, {})});
    records_ = BatchBuilder(types_of(options_.schema));
  }

  // The message's offset will be committed, so all of it is kept.
  void reject_whole(std::string_view message, const Error& cause) {
    while (!message.empty()) {
      const std::string_view piece = format::whole_characters(message, format::kRecordBytesMax);
      reject(std::string(piece), cause);
      message.remove_prefix(piece.size());
    }
  }

  void reject(std::string raw, const Error& cause) {
    decoded_.invalid.push_back(std::move(raw));
    decoded_.last_cause = cause.message();
  }

  format::ReadOptions options_;
  size_t bytes_max_;
  Buffer lines_;
  BatchBuilder records_;
  Decoded decoded_;
};

}  // namespace

Decoded decode(std::span<const std::string> payloads, format::ReadOptions options, size_t bytes_max) {
  Decoder decoder(std::move(options), bytes_max);
  for (const std::string& payload : payloads) decoder.add(payload);
  return decoder.finish();
}

}  // namespace millrace::kafka
