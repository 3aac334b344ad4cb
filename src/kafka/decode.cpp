#include "kafka/decode.h"

#include <ranges>

#include "format/printable.h"
#include "format/readers/byte_order_mark.h"
#include "format/readers/field_names.h"
#include "format/readers/invalid_key.h"
#include "format/readers/local_times.h"
#include "format/scan.h"
#include "kafka/flat_records.h"

namespace millrace::kafka {
namespace {

// Few enough to stay in the cache.
constexpr size_t kLinesBytesMax = size_t{256} << 10;
// Each change from JSON back to flat messages costs as much as some tens of them.
constexpr size_t kJsonRunMin = 256;
constexpr size_t kFlatRowsPerCheck = 16;

// Which messages share a text is chance.
std::string_view without_line_number(std::string_view cause) {
  return cause.starts_with("line ") ? format::trim(cause.substr(cause.find_first_of(",:") + 1)) : cause;
}

// Such a field's null must be said, or the column would get its default. `options` must outlive the result.
KeepsNull nulls_with_columns(const format::ReadOptions& options) {
  return [names = format::FieldNames(options.schema, options.conventions)](std::string_view field) {
    return names.use_of(field).column.has_value();
  };
}

class Decoder {
 public:
  Decoder(Contents& contents, format::ReadOptions options, size_t bytes_max)
      : contents_(contents),
        options_(std::move(options)),
        bytes_max_(bytes_max),
        records_(types_of(options_.schema)) {
    options_.keep_invalid = true;
  }

  void add(const Message& message) {
    if (add_flat(message.value)) return;
    std::string_view json;
    try {
      json = contents_.json_of(message.value, wanted_);
    } catch (const Error& error) {
      return reject(message, error.message());
    }
    const std::string_view text = format::trim(format::without_byte_order_marks(json));
    if (text.empty() && json == message.value) return;
    if (!text.starts_with('{') && !text.starts_with('[')) {
      return reject(
          message,
          json == message.value
              ? "the message is not a JSON object or array"
              : "after its schema's id, the message is not a JSON object or array; check the option format");
    }
    // The usual message is one line, and many of those are parsed together.
    if (text.starts_with('{') && !text.contains('\n') && text.size() <= format::kRecordBytesMax) {
      lines_.append(text);
      lines_.put('\n');
      offsets_.push_back(message.offset);
      if (lines_.size() > kLinesBytesMax) read_lines();
      return;
    }
    read_lines();
    read_alone(json, message.offset);
  }

  Decoded finish() {
    read_lines();
    decoded_.records = records_.view();
    return std::move(decoded_);
  }

 private:
  bool add_flat(std::string_view value) {
    if (left_to_json_ > 0) return --left_to_json_, false;
    const std::optional<Framed> framed = Framed::in(value);
    const MessageSchema* const schema = framed ? contents_.schema_of_values(framed->schema) : nullptr;
    if (schema == nullptr) return false;
    FlatRecords& flat = flat_.try_emplace(schema, *schema, options_).first->second;
    if (!flat.read(framed->body)) return left_to_json_ = kJsonRunMin, false;
    read_lines();
    flat.append(records_);
    if (records_.size() % kFlatRowsPerCheck == 0 && records_.memory_bytes() > bytes_max_) pack_records();
    return true;
  }

  void reject(const Message& message, std::string_view cause) {
    read_lines();
    decoded_.reject(message.offset, contents_.raw_form_of(message.value), cause);
  }

  void read_lines() {
    if (lines_.empty()) return;
    const Bytes lines = std::exchange(lines_, {}).share();
    const std::vector<int64_t> offsets = std::exchange(offsets_, {});
    try {
      read(lines, format::Syntax::kNdjson, offsets);
    } catch (const Error&) {  // One of them is not a single record.
      for (size_t i = 0; const auto line : std::views::split(format::trim(lines.view()), '\n'))
        read_alone(std::string_view(line), offsets[i++]);
    }
  }

  void read_alone(std::string_view text, int64_t offset) {
    try {
      read(Bytes::copy_of(format::trim(format::without_byte_order_marks(text))), format::Syntax::kJson,
           {&offset, 1});
    } catch (const format::MissingZone&) {
      throw;
    } catch (const Error& error) {
      decoded_.reject(offset, text, error.message());
    }
  }

  // Adds nothing if it throws. There is an offset for each record, or one for all.
  void read(const Bytes& text, format::Syntax syntax, std::span<const int64_t> offsets) {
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
        if (syntax == format::Syntax::kJson && format::may_be_cut(record.raw)) {
          of_a_long_one = record.cause;
        } else {
          decoded_.reject(offsets[std::min<size_t>(record.row, offsets.size()) - 1], record);
        }
      }
    }
    if (of_a_long_one) decoded_.reject(offsets[0], text.view(), of_a_long_one->message());
    if (records_.memory_bytes() > bytes_max_) pack_records();
  }

  void pack_records() {
    if (records_.size() == 0) return;
    decoded_.earlier.push_back({to_bytes(records_.view()), std::exchange(decoded_.spellings, {})});
    records_ = BatchBuilder(types_of(options_.schema));
  }

  Contents& contents_;
  format::ReadOptions options_;
  Wanted wanted_{nulls_with_columns(options_)};
  size_t bytes_max_;
  std::map<const MessageSchema*, FlatRecords> flat_;
  size_t left_to_json_ = 0;  // Of the next messages.
  Buffer lines_;
  std::vector<int64_t> offsets_;  // Of those.
  BatchBuilder records_;
  Decoded decoded_;
};

}  // namespace

void Decoded::reject(int64_t offset, std::string_view raw, std::string_view cause, std::string_view key) {
  invalid_offsets.insert(offset);
  size_t parts = 0;
  for (; !raw.empty(); ++parts)
    raw.remove_prefix(invalid.emplace_back(format::whole_characters(raw, format::kRecordBytesMax)).size());
  const std::string located = fmt::format("offset {}: {}", offset, format::printable(cause, 700));
  for (size_t part = 1; part <= parts; ++part)
    causes.push_back(
        format::cause_with_key(parts == 1 ? located : format::cause_of_part(located, part, parts), key));
}

void Decoded::reject(int64_t offset, const format::InvalidRecord& record) {
  reject(offset, record.raw, without_line_number(record.cause.message()), record.key);
}

Decoded decode(const MessageList& messages, Contents& contents, format::ReadOptions options,
               size_t bytes_max) {
  Decoder decoder(contents, std::move(options), bytes_max);
  for (size_t i = 0; i < messages.size(); ++i) decoder.add(messages[i]);
  return decoder.finish();
}

}  // namespace millrace::kafka
