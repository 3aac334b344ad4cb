#include "kafka/decode.h"

#include <ranges>

#include "column/builder.h"
#include "format/scan.h"

namespace millrace::kafka {
namespace {

class Decoder {
 public:
  explicit Decoder(format::ReadOptions options)
      : options_(std::move(options)), records_(types_of(options_.schema)) {
    options_.keep_invalid = true;
  }

  void add(std::string_view payload) {
    const std::string_view text = format::trim(payload);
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
    } catch (const Error&) {  // One of them is not a single record.
      for (const auto line : std::views::split(format::trim(lines.view()), '\n'))
        read_alone(std::string_view(line));
    }
  }

  void read_alone(std::string_view payload) {
    const std::string_view text = format::trim(payload);
    try {
      if (!text.starts_with('{') && !text.starts_with('['))
        throw Error(sqlstate::kInvalidText, "the message is not a JSON object or array");
      read(Bytes::copy_of(text), format::Syntax::kJson);
    } catch (const Error& error) {
      // Its offset will be committed, so all of it is kept.
      for (size_t at = 0; at < payload.size(); at += format::kRecordBytesMax)
        reject(std::string(payload.substr(at, format::kRecordBytesMax)), error);
    }
  }

  // Adds nothing if it throws.
  void read(Bytes text, format::Syntax syntax) {
    options_.syntax = syntax;
    format::RecordReader reader(options_);
    reader.push(std::move(text));
    reader.finish();
    std::vector<format::Records> runs;
    while (std::optional<format::Records> run = reader.next()) runs.push_back(std::move(*run));
    for (format::Records& run : runs) {
      if (run.batch.rows > 0) records_.append(run.batch);
      for (format::InvalidRecord& record : run.invalid) reject(std::move(record.raw), record.cause);
    }
  }

  void reject(std::string raw, const Error& cause) {
    decoded_.invalid.push_back(std::move(raw));
    decoded_.last_cause = cause.message();
  }

  format::ReadOptions options_;
  Buffer lines_;
  BatchBuilder records_;
  Decoded decoded_;
};

}  // namespace

Decoded decode(std::span<const std::string> payloads, format::ReadOptions options) {
  Decoder decoder(std::move(options));
  for (const std::string& payload : payloads) decoder.add(payload);
  return decoder.finish();
}

}  // namespace millrace::kafka
