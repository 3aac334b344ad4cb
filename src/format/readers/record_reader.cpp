#include "format/readers/record_reader.h"

#include <algorithm>

#include "format/readers/byte_order_mark.h"
#include "format/readers/decompressor.h"
#include "format/readers/held_records.h"
#include "format/readers/parquet_records.h"
#include "format/readers/splitter.h"

namespace millrace::format {
namespace {

constexpr size_t kLittleBytes = size_t{32} << 10;
constexpr size_t kSampleRecords = 32;  // Enough to tell how many the rest of the text holds.

// Nothing if that takes more of the input.
std::optional<Syntax> detect_syntax(std::string_view start, bool last) {
  while (!start.empty() && is_space(start.front())) start.remove_prefix(1);
  if (start.empty() && !last) return std::nullopt;
  if (start.starts_with('[')) return Syntax::kJson;
  if (!start.starts_with('{')) return Syntax::kCsv;
  const size_t line_end = start.find('\n');
  if (line_end == std::string_view::npos && !last) return std::nullopt;
  const bool indented = trim(start.substr(0, line_end)) == "{";
  return indented ? Syntax::kJson : Syntax::kNdjson;
}

void refuse_other_encodings(std::string_view start) {
  if (start.starts_with("\xFF\xFE") || start.starts_with("\xFE\xFF")) {
    throw Error("22021", "line 1: the input is in UTF-16; save it as UTF-8");
  }
  if (start.starts_with("PK\3\4")) {
    throw Error(kBadRecord, "line 1: the input is a zip archive or a spreadsheet; save it as CSV");
  }
}

}  // namespace

uint64_t Records::row_number(size_t batch_row) const {
  // The k-th invalid record comes before the row if no more than `batch_row` valid ones come before it.
  const auto after = std::ranges::partition_point(invalid, [&](const InvalidRecord& record) {
    return record.row - first_row - (&record - invalid.data()) <= batch_row;
  });
  return first_row + batch_row + (after - invalid.begin());
}

class RecordReader::Impl {
 public:
  explicit Impl(ReadOptions options) : options_(std::move(options)) {
    if (options_.syntax == Syntax::kDetect && !options_.conventions.header.empty())
      options_.syntax = Syntax::kCsv;
    if (OrderedTimes* const times = cells_.ordered_times())
      held_.emplace(options_, *times, cells_.other_times());
  }

  void push(Bytes chunk) {
    input_.push(std::move(chunk));
    cells_.new_fields().note_input();
  }

  bool awaits_columns() { return cells_.new_fields().is_waiting(); }

  void resume() {
    cells_.new_fields().resume();
    starved_ = false;
  }

  void set_columns(Schema schema, ColumnRules rules, std::optional<size_t> open_column) {
    // A header or a footer settles what each field means.
    if (options_.syntax == Syntax::kCsv || options_.syntax == Syntax::kParquet) return;
    options_.schema = std::move(schema);
    options_.rules = std::move(rules);
    options_.open_column = open_column;
    cells_.take_new_columns();
    if (splitter_) splitter_->take_new_columns();
  }

  void finish() {
    input_.finish();
    finished_ = true;
  }

  std::optional<Records> next(size_t text_bytes) {
    if (std::optional<Records> released = release()) return released;
    if (awaits_columns()) return std::nullopt;
    if (parquet_) return next_of_parquet(text_bytes);
    if (starved_ && !refill(text_bytes)) return last_ ? release_last() : std::nullopt;
    cells_.begin_step(text_bytes);
    if (splitter_ || start()) split();
    return unless_held(cells_.take());
  }

  bool has_all_input() const { return parquet_ && parquet_->is_open(); }
  bool holds_records() const { return parquet_ || awaits_checksum() || (held_ && !held_->empty()); }
  bool awaits_checksum() const { return input_.holds_input(); }
  size_t unfinished_bytes() const { return starved_ && !parquet_ ? rest().size() : 0; }
  size_t window_bytes() const { return input_.window_bytes() + cells_.remembered_bytes(); }

  size_t parquet_bytes() const {
    constexpr size_t kBytesPerFileByte = 8;  // A file of many fields is mostly footer.
    if (!parquet_) return 0;
    if (parquet_->is_open()) return parquet_->memory_bytes();
    const uint64_t file_bytes = can_read_in_place() ? *options_.input_bytes
                                : is_parquet_kept_  ? parquet_->kept_bytes()
                                                    : 0;
    return std::min(kBytesPerFileByte * file_bytes, options_.memory_bytes / 32);
  }

  bool has_much_to_do() const {
    // A few bytes of Parquet can stand for any amount of work.
    if (parquet_ && parquet_->is_open()) return parquet_->has_rows_left() || (held_ && !held_->empty());
    if (parquet_) {
      return finished_ || can_read_in_place() || input_.is_compressed() ||
             parquet_->kept_bytes() + input_.unread_bytes() + rest().size() > kLittleBytes;
    }
    return !starved_ || holds_records() || input_.is_compressed() ||
           input_.unread_bytes() + rest().size() > kLittleBytes;
  }

 private:
  std::string_view rest() const { return text_.view().substr(taken_); }

  std::optional<Records> release() { return held_ ? held_->release() : std::nullopt; }

  std::optional<Records> release_last() {
    if (held_) cells_.ordered_times()->settle();
    return release();
  }

  Records unless_held(Records records) {
    return held_ ? held_->pass(std::move(records), cells_.take_other_doubts()) : std::move(records);
  }

  bool can_read_in_place() const {
    return options_.read_again && options_.input_bytes && !input_.is_compressed();
  }

  std::optional<Records> next_of_parquet(size_t text_bytes) {
    if (!parquet_->is_open() && can_read_in_place()) {
      text_ = {};
      taken_ = 0;
      parquet_->open({*options_.input_bytes, options_.read_again});
    } else if (!parquet_->is_open() && is_parquet_kept_) {
      parquet_->open_kept();
    } else if (!parquet_->is_open()) {
      if (rest().empty() && !last_ && !refill(text_bytes)) return std::nullopt;
      parquet_->keep(rest(), text_bytes);
      taken_ = text_.size();
      if (!last_) return Records();
      text_ = {};
      joined_ = {};
      taken_ = 0;
      is_parquet_kept_ = true;
      return Records();  // So that the caller can make room before it is opened.
    }
    std::optional<Records> records = parquet_->next(text_bytes);
    return records ? unless_held(std::move(*records)) : release_last();
  }

  // Throws if the input is Parquet and should not be, or the other way round.
  bool is_parquet() const {
    const bool is_one = parquet::starts_like_parquet(rest());
    if (options_.syntax == Syntax::kDetect) return is_one;
    if (options_.syntax != Syntax::kParquet) {
      if (is_one) throw Error(kBadRecord, "the input is a Parquet file, but was said to have another format");
      return false;
    }
    if (rest().starts_with(parquet::kMagic) || rest().starts_with(parquet::kEncryptedMagic)) return true;
    throw Error(kBadRecord, "the input is not Parquet: {}",
                rest().empty() ? "it is empty" : fmt::format("it begins with \"{}\"", printable(rest(), 20)));
  }

  void start_parquet() {
    if (options_.admit_parquet) options_.admit_parquet();
    options_.syntax = Syntax::kParquet;
    parquet_.emplace(options_, cells_);
  }

  // Adds to the unread text. False if there is nothing new to look at.
  bool refill(size_t text_bytes) {
    if (last_) {
      if (splitter_) splitter_->check_end();
      return false;
    }
    const size_t before = rest().size();
    text_ = before == 0 && input_.is_plain() ? input_.take(text_bytes) : read_after(rest(), text_bytes);
    taken_ = 0;
    const bool grew = text_.size() > before;
    last_ = !grew && finished_ && !input_.is_busy();
    return grew || last_ || input_.is_busy();
  }

  Bytes read_after(std::string_view unread, size_t text_bytes) {
    // It may be left from a long record, or longer steps. text_ keeps what is unread alive.
    if (joined_.capacity() > 2 * (unread.size() + text_bytes)) joined_ = {};
    if (unread.data() != joined_.data()) {
      joined_.truncate(0);
      if (!unread.empty()) std::memmove(joined_.extend(unread.size()), unread.data(), unread.size());
    }
    joined_.truncate(unread.size());
    input_.read(joined_, text_bytes);
    return joined_.share();
  }

  bool start() {
    if (!has_seen_start_) {
      if (!last_ && parquet::may_start_like_parquet(rest())) return false;
      has_seen_start_ = true;
      if (is_parquet()) return start_parquet(), false;
    }
    taken_ += rest().size() - without_byte_order_marks(rest()).size();
    if (rest().size() < 4 && !last_) return false;
    refuse_other_encodings(rest());
    if (!skip_preamble()) return false;
    const bool sure = last_ || rest().size() > kRecordBytesMax;
    const auto syntax = options_.syntax == Syntax::kDetect ? detect_syntax(rest(), sure) : options_.syntax;
    if (!syntax) return false;
    const Conventions& said = options_.conventions;
    if (syntax != Syntax::kCsv && (said.decimal_comma || said.delimiter || !said.header.empty()))
      throw Error(sqlstate::kInvalidParameter, "a header, a delimiter and a decimal comma apply only to CSV");
    options_.syntax = *syntax;
    splitter_ = make_splitter(*syntax);
    return true;
  }

  [[noreturn]] void refuse_short_input() const {
    throw Error(kBadRecord, "line {}: the input ends here, but {} lines were to be skipped", preamble_lines_,
                options_.conventions.skip_lines);
  }

  // False if that takes more of the input.
  bool skip_preamble() {
    for (; preamble_lines_ < options_.conventions.skip_lines && !(last_ && rest().empty());
         ++preamble_lines_) {
      const size_t end = find_any(rest(), 0, '\n', '\r');
      if (end == rest().size() && (last_ || end > kRecordBytesMax))
        refuse_endless_header(preamble_lines_ + 1);
      const size_t next = after_line_end(rest(), end, last_);
      if (next == 0) return false;
      taken_ += next;
    }
    if (preamble_lines_ > 0 && preamble_lines_ < options_.conventions.skip_lines) refuse_short_input();
    return true;
  }

  std::unique_ptr<Splitter> make_splitter(Syntax syntax) {
    if (syntax == Syntax::kNdjson) return make_ndjson_splitter(options_, cells_);
    if (syntax == Syntax::kJson) return make_json_splitter(options_, cells_);
    if (syntax == Syntax::kCopyCsv) return make_copy_csv_splitter(options_, cells_);
    if (syntax == Syntax::kCopyText) return make_copy_text_splitter(options_, cells_);
    if (syntax == Syntax::kCopyBinary) return make_copy_binary_splitter(options_, cells_);
    return make_csv_splitter(options_, cells_);
  }

  void split() {
    if (skipping_line_) skip_line();
    starved_ = skipping_line_;
    const size_t began_at = taken_;
    for (bool reserved = false; !starved_ && !cells_.full();) {
      if (const size_t records = cells_.size(); records >= kSampleRecords && !std::exchange(reserved, true))
        cells_.reserve(rest().size() * (records + records / 8) / (taken_ - began_at));
      const size_t taken = rest().empty() ? 0 : splitter_->split(rest(), last_);
      taken_ += taken;
      starved_ = taken == 0;
    }
    // One byte more may be the first half of a CRLF.
    if (starved_ && !awaits_columns() && rest().size() > kRecordTextBytesMax + 1) reject_endless_record();
  }

  void reject_endless_record() {
    const std::string_view text = rest().substr(0, rest().size() - 1);  // Which may be half of a CRLF.
    if (!splitter_->has_lines() || text.contains('\n') || text.contains('\r')) {
      throw Error(sqlstate::kLimitExceeded,
                  "line {}: the record is longer than 1 MiB, or a closing quote or the line ends are missing",
                  splitter_->line());
    }
    cells_.begin_record();
    cells_.end_record(splitter_->line(), text);
    taken_ += text.size();
    skipping_line_ = true;
  }

  void skip_line() {
    const size_t end = find_any(rest(), 0, '\n', '\r');
    const size_t next = after_line_end(rest(), end, last_);
    skipping_line_ = next == 0;
    taken_ += skipping_line_ ? end : next;
    if (!skipping_line_) splitter_->skip_line();
  }

  ReadOptions options_;
  Decompressor input_{options_.make_spool_file, options_.read_again};
  Bytes text_;  // A piece of the input itself, if that will do, or else joined_.
  Buffer joined_;
  size_t taken_ = 0;
  bool finished_ = false;
  bool last_ = false;    // text_ holds the end of the input.
  bool starved_ = true;  // rest() holds no whole record.
  bool has_seen_start_ = false;
  bool skipping_line_ = false;
  size_t preamble_lines_ = 0;
  Cells cells_{options_};
  std::optional<HeldRecords> held_;
  std::unique_ptr<Splitter> splitter_;
  std::optional<ParquetRecords> parquet_;  // In its place.
  bool is_parquet_kept_ = false;           // All of it.
};

RecordReader::RecordReader(ReadOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}
RecordReader::~RecordReader() = default;

void RecordReader::push(Bytes chunk) { impl_->push(std::move(chunk)); }
void RecordReader::finish() { impl_->finish(); }
std::optional<Records> RecordReader::next(size_t text_bytes) { return impl_->next(text_bytes); }
size_t RecordReader::unfinished_bytes() const { return impl_->unfinished_bytes(); }
size_t RecordReader::window_bytes() const { return impl_->window_bytes(); }

size_t RecordReader::parquet_bytes() const { return impl_->parquet_bytes(); }
bool RecordReader::has_all_input() const { return impl_->has_all_input(); }
bool RecordReader::holds_records() const { return impl_->holds_records(); }
bool RecordReader::awaits_checksum() const { return impl_->awaits_checksum(); }
bool RecordReader::awaits_columns() const { return impl_->awaits_columns(); }
void RecordReader::resume() { impl_->resume(); }
void RecordReader::set_columns(Schema schema, ColumnRules rules, std::optional<size_t> open_column) {
  impl_->set_columns(std::move(schema), std::move(rules), open_column);
}
bool RecordReader::has_much_to_do() const { return impl_->has_much_to_do(); }

}  // namespace millrace::format
