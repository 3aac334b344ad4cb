#include "server/pg/row_encoder.h"

#include "server/pg/types.h"
#include "server/pg/wire.h"

namespace millrace::server::pg {

using CopyFormat = query::CopyOptions::Format;

Formats::Formats(std::vector<int16_t> codes, size_t values) : codes_(std::move(codes)) {
  if (codes_.size() > 1 && codes_.size() != values) {
    throw Error(sqlstate::kProtocolViolation, "bind message has {} formats for {} values", codes_.size(),
                values);
  }
  for (const int16_t code : codes_) {
    if (code != 0 && code != 1) throw Error(sqlstate::kInvalidParameter, "unsupported format code: {}", code);
  }
}

void write_row_description(Buffer& out, const Schema& columns, const Formats& formats) {
  Reply reply(out, 'T');
  reply.number(static_cast<int16_t>(columns.size()));
  for (size_t index = 0; const Field& column : columns) {
    const WireType& type = wire_type_of(column.type);
    reply.text(column.name).number(int32_t{0}).number(int16_t{0});  // Of no table.
    reply.number(type.oid).number(type.size).number(modifier_of(column.type));
    reply.number(static_cast<int16_t>(formats.binary(index++)));
  }
}

void write_copy_response(Buffer& out, char type, const query::Execution& copy) {
  const CopyFormat format = copy.copy_options().format;
  const bool binary = format == CopyFormat::kBinary || format == CopyFormat::kParquet;
  Reply reply(out, type);
  reply.number(static_cast<int8_t>(binary)).number(static_cast<int16_t>(copy.columns().size()));
  for (size_t left = copy.columns().size(); left > 0; --left) reply.number(static_cast<int16_t>(binary));
}

RowEncoder::RowEncoder(const query::Execution& execution, const Formats& formats,
                       const format::Options& options) {
  const Schema& columns = execution.columns();
  if (execution.kind() == query::Execution::Kind::kCopyOut) copy_ = execution.copy_options();
  in_lines_ = copy_ && copy_->format != CopyFormat::kBinary;
  if (!in_lines_) {
    for (size_t index = 0; index < columns.size(); ++index) {
      writers_.emplace_back();
      if (!copy_ && !formats.binary(index))
        writers_.back().emplace(columns[index].type, format::Style::kText, options);
    }
    return;
  }

  const bool csv = copy_->format == CopyFormat::kCsv;
  if (csv && (copy_->quote != '"' || copy_->escape != '"')) {
    throw Error(sqlstate::kUnsupported, "COPY TO with QUOTE or ESCAPE is not supported");
  }
  for (const Field& column : columns) {
    writers_.emplace_back(std::in_place, column.type, csv ? format::Style::kCsv : format::Style::kCopyText,
                          options, copy_->delimiter);
  }
  const auto make_writer = csv ? format::RowWriter::csv : format::RowWriter::copy_text;
  if (copy_->header) header_ = make_writer(columns, options, copy_->delimiter).header();
}

void RowEncoder::write_start(Buffer& out) const {
  if (!header_.empty()) Reply(out, 'd').bytes(header_);
}

// Drivers that read a binary COPY row by row expect its header in the same message as what follows it.
void RowEncoder::join_binary_header(Buffer& out, size_t message_at) const {
  if (!copy_ || in_lines_) return;
  constexpr size_t kTypeAndLengthBytes = 5;
  const std::string messages(out.view().substr(message_at));
  const size_t first_end = 1 + format::load_big_endian<uint32_t>(&messages[1]);
  out.truncate(message_at);
  Reply(out, 'd')
      .bytes(format::kBinaryCopySignature)
      .number(int64_t{0})  // No flags, and no extension.
      .bytes(std::string_view(messages).substr(kTypeAndLengthBytes, first_end - kTypeAndLengthBytes));
  out.append(std::string_view(messages).substr(first_end));
}

void RowEncoder::write_rows(Buffer& out, const Batch& batch) const {
  for (size_t row = 0; row < batch.rows; ++row) {
    const Reply reply(out, copy_ ? 'd' : 'D');
    in_lines_ ? write_line(out, batch, row) : write_counted_fields(out, batch, row);
  }
}

void RowEncoder::write_end(Buffer& out) const {
  if (!copy_) return;
  if (!in_lines_) Reply(out, 'd').number(int16_t{-1});
  const Reply done(out, 'c');
}

void RowEncoder::write_counted_fields(Buffer& out, const Batch& batch, size_t row) const {
  format::put_big_endian<int16_t>(out, writers_.size());
  for (size_t index = 0; index < writers_.size(); ++index) {
    const Column& column = batch.columns[index];
    if (column.is_null(row)) {
      out.put(int32_t{-1});
      continue;
    }
    const LengthPrefix length(out, false);
    writers_[index] ? writers_[index]->write(out, column, row) : format::print_binary(out, column, row);
  }
}

void RowEncoder::write_line(Buffer& out, const Batch& batch, size_t row) const {
  for (size_t index = 0; index < writers_.size(); ++index) {
    if (index > 0) out.put(copy_->delimiter);
    const Column& column = batch.columns[index];
    if (column.is_null(row)) {
      out.append(copy_->null_text);
      continue;
    }
    const size_t begin = out.size();
    writers_[index]->write(out, column, row);
    // Unquoted, these would be read back as NULL and as the end of the data.
    const std::string_view field = out.view().substr(begin);
    if (copy_->format == CopyFormat::kCsv &&
        (field == copy_->null_text || (field == "\\." && writers_.size() == 1))) {
      const std::string quoted = fmt::format("\"{}\"", field);
      out.truncate(begin);
      out.append(quoted);
    }
  }
  out.put('\n');
}

}  // namespace millrace::server::pg
