// The three formats of PostgreSQL's COPY, read by its rules: fields go by position, and nothing is guessed.

#include <algorithm>
#include <charconv>

#include "format/pg_binary.h"
#include "format/readers/plain_line.h"
#include "format/readers/splitter.h"

namespace millrace::format {
namespace {

// Of the fields that cut_plain_line() gives, makes NULL those and only those that are `null_text`. Returns
// how many are.
size_t mark_nulls(std::span<std::string_view> fields, std::string_view text, std::string_view null_text) {
  size_t nulls = 0;
  for (std::string_view& field : fields) {
    if (field == null_text) {
      field = {};
      ++nulls;
    } else if (field.empty()) {
      field = text.substr(0, 0);
    }
  }
  return nulls;
}

// What the text and CSV formats have in common. `Fields` has cut_plain(), which cuts a whole line and returns
// its size, or else zero; and cut(), which cuts one field and moves `at` to its end.
template <class Fields>
class CopyLineSplitter final : public Splitter {
 public:
  using Splitter::Splitter;

  size_t split(std::string_view text, bool last) override {
    if (ended_) return text.size();
    Fields fields{options_.dialect, cells_};
    const auto cut_plain = [fields] [[gnu::always_inline]] (std::string_view rest,
                                                            std::span<std::string_view> record) {
      return rest.starts_with("\\.") ? 0 : fields.cut_plain(rest, record);
    };
    if (const size_t taken = in_header() ? 0 : cells_.add_plain_lines(text, line_, cut_plain); taken > 0)
      return taken;

    const std::span<std::string_view> record = cells_.begin_record();
    size_t at = 0;
    size_t count = 0;
    for (;; ++at) {
      const std::string_view field = fields.cut(text, at);
      if (count < record.size()) record[count] = field;
      ++count;
      if (at == text.size() || text[at] != options_.dialect.delimiter) break;
    }
    const size_t next = after_line_end(text, at, last);
    if (next == 0) return 0;

    const std::string_view raw = text.substr(0, at);
    ended_ = raw == "\\.";
    if (in_header()) {
      if (at == text.size() && count > record.size()) refuse_endless_header(line_);
      if (cells_.rejected()) throw Error(kBadRecord, "line 1: the header opens a quote that is never closed");
    } else if (!ended_) {
      if (count < record.size()) {
        cells_.reject(Error(kBadRecord, "missing data for column \"{}\"", options_.schema[count].name));
      }
      if (count > record.size()) cells_.reject(Error(kBadRecord, "extra data after last expected column"));
      cells_.end_record(line_, raw);
    }
    line_ += 1 + fields.inner_lines;
    return next;
  }

  bool has_lines() const override { return !in_header(); }

 private:
  bool in_header() const { return line_ == 1 && options_.dialect.header; }

  bool ended_ = false;
};

struct TextFields {
  const Dialect& dialect;
  Cells& cells;
  size_t inner_lines = 0;

  [[gnu::always_inline]] size_t cut_plain(std::string_view text, std::span<std::string_view> record) const {
    const PlainLine line = cut_plain_line(text, dialect.delimiter, '\\', record);
    if (line.size == 0) return 0;
    const size_t nulls = mark_nulls(record, text, dialect.null_text);
    return line.marks == (dialect.null_text == "\\N" ? nulls : 0) ? line.size : 0;
  }

  std::string_view cut(std::string_view text, size_t& at) {
    const size_t begin = at;
    bool escaped = false;
    while ((at = find_any(text, at, dialect.delimiter, '\n', '\r', '\\')) < text.size() && text[at] == '\\') {
      escaped = true;
      at = std::min(at + 2, text.size());
    }
    const std::string_view raw = text.substr(begin, at - begin);
    if (raw == dialect.null_text) return {};
    if (!escaped) return raw;
    inner_lines += std::ranges::count(raw, '\n');
    return cells.keep(unescape(raw));
  }

  static std::string unescape(std::string_view raw) {
    std::string text;
    while (!raw.empty()) {
      const char c = raw.front();
      raw.remove_prefix(1);
      text += c == '\\' && !raw.empty() ? take_escape(raw) : c;
    }
    return text;
  }

  // `rest` follows a backslash.
  static char take_escape(std::string_view& rest) {
    constexpr std::string_view kLetters = "bfnrtv";
    constexpr std::string_view kMeanings = "\b\f\n\r\t\v";
    const char c = rest.front();
    const std::string_view digits = c == 'x' ? rest.substr(1, 2) : rest.substr(0, 3);
    unsigned code = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), code, c == 'x' ? 16 : 8);
    if (error == std::errc()) {
      rest.remove_prefix(end - rest.begin());
      return static_cast<char>(code);
    }
    rest.remove_prefix(1);
    return kLetters.contains(c) ? kMeanings[kLetters.find(c)] : c;
  }
};

struct CsvFields {
  const Dialect& dialect;
  Cells& cells;
  size_t inner_lines = 0;

  [[gnu::always_inline]] size_t cut_plain(std::string_view text, std::span<std::string_view> record) const {
    const PlainLine line = cut_plain_line(text, dialect.delimiter, dialect.quote, record);
    if (line.size == 0 || (line.marks > 0 && dialect.escape != dialect.quote)) return 0;
    if (!dialect.null_text.empty()) mark_nulls(record, text, dialect.null_text);
    return unquote(record, dialect.quote, line.marks) ? line.size : 0;
  }

  std::string_view cut(std::string_view text, size_t& at) {
    std::string_view plain = take_plain(text, at);
    if (!opens_quote(text, at)) return plain == dialect.null_text ? std::string_view() : plain;
    std::string value(plain);
    while (opens_quote(text, at)) {
      take_quoted(text, ++at, value);
      value += take_plain(text, at);
    }
    inner_lines += std::ranges::count(value, '\n');
    return cells.keep(value);
  }

  bool opens_quote(std::string_view text, size_t at) const {
    return at < text.size() && text[at] == dialect.quote;
  }

  std::string_view take_plain(std::string_view text, size_t& at) const {
    const size_t begin = std::exchange(at, find_any(text, at, dialect.delimiter, '\n', '\r', dialect.quote));
    return text.substr(begin, at - begin);
  }

  void take_quoted(std::string_view text, size_t& at, std::string& value) {
    while (true) {
      const size_t begin = std::exchange(at, find_any(text, at, dialect.quote, dialect.escape));
      value += text.substr(begin, at - begin);
      if (at == text.size()) return cells.reject(Error(kBadRecord, "unterminated CSV quoted field"));
      const char c = text[at++];
      if (c == dialect.escape && at < text.size() && (text[at] == dialect.quote || text[at] == c)) {
        value += text[at++];
      } else if (c == dialect.quote) {
        return;
      } else {
        value += c;
      }
    }
  }
};

// A header, then for each row a count of fields and each field's length and bytes, then a count of -1.
class CopyBinarySplitter final : public Splitter {
 public:
  using Splitter::Splitter;

  size_t split(std::string_view text, bool last) override {
    if (ended_) throw Error(kBadRecord, "received copy data after EOF marker");
    const size_t taken = started_ ? split_row(text) : split_header(text);
    if (taken == 0 && last) throw Error(kBadRecord, "line {}: unexpected EOF in COPY data", line_);
    return taken;
  }

  bool has_lines() const override { return false; }

 private:
  size_t split_header(std::string_view text) {
    constexpr size_t kFixedBytes = kBinaryCopySignature.size() + 8;
    if (text.size() < kFixedBytes) return 0;
    if (!text.starts_with(kBinaryCopySignature))
      throw Error(kBadRecord, "COPY file signature not recognized");
    if (load_big_endian<uint32_t>(&text[kFixedBytes - 8]) >> 16 != 0) {
      throw Error(kBadRecord, "unrecognized critical flags in COPY file header");
    }
    const size_t size = kFixedBytes + load_big_endian<uint32_t>(&text[kFixedBytes - 4]);
    started_ = size <= text.size();
    return started_ ? size : 0;
  }

  size_t split_row(std::string_view text) {
    size_t at = 2;
    if (text.size() < at) return 0;
    const int count = load_big_endian<int16_t>(text.data());
    ended_ = count == -1;
    if (ended_) return at;
    const std::span<std::string_view> record = cells_.begin_record();
    if (count != std::ssize(record)) {
      throw Error(kBadRecord, "line {}: row field count is {}, expected {}", line_, count, record.size());
    }
    for (std::string_view& cell : record) {
      if (text.size() - at < 4) return 0;
      const auto size = load_big_endian<uint32_t>(&text[at]);
      at += 4;
      if (size == UINT32_MAX) continue;
      if (text.size() - at < size) return 0;
      cell = text.substr(at, size);
      at += size;
    }
    cells_.end_record(line_++, text.substr(0, at));
    return at;
  }

  bool started_ = false;
  bool ended_ = false;
};

}  // namespace

std::unique_ptr<Splitter> make_copy_csv_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<CopyLineSplitter<CsvFields>>(options, cells);
}

std::unique_ptr<Splitter> make_copy_text_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<CopyLineSplitter<TextFields>>(options, cells);
}

std::unique_ptr<Splitter> make_copy_binary_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<CopyBinarySplitter>(options, cells);
}

}  // namespace millrace::format
