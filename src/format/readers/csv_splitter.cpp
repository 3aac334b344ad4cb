// CSV as people and spreadsheets save it.

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/time.h"
#include "format/print.h"
#include "format/readers/plain_line.h"
#include "format/readers/splitter.h"

namespace millrace::format {
namespace {

// Each takes 16 bytes, and a line may have millions.
constexpr size_t kFieldsMax = 65535;

bool is_blank(std::string_view text) {
  return text.empty() || (is_space(text.front()) && trim(text).empty());
}

// The candidate that cuts the first line into `fields`, if those are known; or else that it has most of,
// outside quotes.
char detect_delimiter(std::string_view text, size_t fields) {
  constexpr std::string_view kCandidates = ",;\t|";
  std::array<size_t, kCandidates.size()> counts{};
  bool quoted = false;
  for (const char c : text) {
    if (c == '"') quoted = !quoted;
    if (c == '\n' || c == '\r') break;
    if (quoted) continue;
    if (const size_t which = kCandidates.find(c); which != std::string_view::npos) ++counts[which];
  }
  // A comma may also be in numbers, so it is tried last.
  for (size_t which = counts.size(); fields > 1 && which-- > 0;) {
    if (counts[which] == fields - 1) return kCandidates[which];
  }
  return kCandidates[std::ranges::max_element(counts) - counts.begin()];
}

class CsvSplitter final : public Splitter {
 public:
  using Splitter::Splitter;

  size_t split(std::string_view text, bool last) override {
    if (row_fields_ == 0) [[unlikely]] {
      if (header_.empty() && said_.header.empty()) return split_header(text, last);
      if (header_.empty() && !take_stated_header(text, last)) return 0;
      if (!settle_row_fields(text, last)) return 0;
    }
    if (const size_t taken = split_plain_lines(text); taken > 0) return taken;
    const std::span<std::string_view> record = cells_.begin_record();
    const size_t end = cut_fields(text);
    const size_t next = after_line_end(text, end, last);
    if (next == 0) return 0;
    if (!is_blank_row()) {
      if (next == end && options_.may_be_cut && !text.ends_with('"')) refuse_unended_row();
      if (has_quoted_break_) refuse_swallowed_rows(text.substr(0, end));
      fill(record);
      cells_.end_record(line_, text.substr(0, end));
    } else if (!is_blank(text.substr(0, end))) {
      cells_.skip_empty_row();
    }
    line_ += 1 + quoted_lines_;
    return next;
  }

  void check_end() const override {
    // Such a heading is a timestamp, and the rows have run into the header.
    const auto is_value = [](const Heading& heading) {
      return heading.is_undeclared() && std::ranges::count_if(heading.name, is_digit) >= 8;
    };
    if (row_fields_ == 0 && std::ranges::any_of(header_, is_value)) refuse_endless_header(1);
  }

  bool has_lines() const override { return !header_.empty(); }

 private:
  // From fields to columns.
  enum class Mapping : uint8_t { kInOrder, kOneToOne, kOther };

  struct Heading : FieldUse {
    std::string name;
    bool is_text = false;
  };

  // Those whose fields each fill a column as they stand, or once their quotes are off.
  size_t split_plain_lines(std::string_view text) {
    if (spaced_ || row_fields_ != header_.size() || mapping_ == Mapping::kOther) return 0;
    const auto cut = [delimiter = delimiter_] [[gnu::always_inline]] (std::string_view rest,
                                                                      std::span<std::string_view> fields) {
      const PlainLine line = cut_plain_line(rest, delimiter, '"', fields);
      if (line.has_leading_space || line.size < fields.size()) return size_t{0};
      if (line.marks == 0) return line.size;
      const auto is_quoted_blank = [](std::string_view field) { return field.data() && is_blank(field); };
      return unquote(fields, '"', line.marks) && std::ranges::none_of(fields, is_quoted_blank) ? line.size
                                                                                               : 0;
    };
    if (mapping_ == Mapping::kInOrder) return cells_.add_plain_lines(text, line_, cut);
    fields_.resize(header_.size());
    return cells_.add_plain_lines(
        text, line_,
        [this, cut] [[gnu::always_inline]] (std::string_view rest, std::span<std::string_view> record) {
          const size_t size = cut(rest, fields_);
          if (fields_.size() < record.size()) cells_.make_absent(record);
          for (size_t i = 0; i < fields_.size(); ++i) record[*header_[i].column] = fields_[i];
          return size;
        });
  }

  [[gnu::always_inline]] bool is_blank_row() const {
    return std::ranges::all_of(fields_, is_blank) && !unclosed_ && fields_.size() <= kFieldsMax;
  }

  [[gnu::noinline]] size_t split_header(std::string_view text, bool last) {
    if (!delimiter_stated_) delimiter_ = detect_delimiter(text, 0);
    const size_t end = cut_fields(text);
    const size_t next = after_line_end(text, end, last);
    if (next == 0) return 0;
    if (unclosed_) throw Error(kBadRecord, "line {}: the header opens a quote that is never closed", line_);
    if (!is_blank_row()) {
      if (end == text.size()) refuse_endless_header(line_);
      if (fields_.size() > kFieldsMax)
        throw Error(kBadRecord, "line {}: the header has over {} fields", line_, kFieldsMax);
      read_header(text.substr(0, end));
    }
    line_ += 1 + quoted_lines_;
    return next;
  }

  // False if the first row has yet to come.
  [[gnu::noinline]] bool take_stated_header(std::string_view text, bool last) {
    text.remove_prefix(std::min(text.find_first_not_of("\r\n"), text.size()));
    if (!last && find_any(text, 0, '\n', '\r') == text.size()) return false;
    if (!delimiter_stated_) delimiter_ = detect_delimiter(text, said_.header.size());
    fields_.assign(said_.header.begin(), said_.header.end());
    if (is_blank_row()) throw Error(sqlstate::kInvalidParameter, "the header that was given names no field");
    read_header(fmt::format("{}", fmt::join(said_.header, ",")));
    spaced_ = false;
    return true;
  }

  // Some programs end every row with a separator. In any other file, a spare field shows that a value has
  // been cut in two, even if the spare one is empty. So unless the first row is as wide as the header, the
  // narrowest of the first few decides. False if that takes more of the input.
  [[gnu::noinline]] bool settle_row_fields(std::string_view text, bool last) {
    constexpr size_t kSampleRows = 10;
    constexpr size_t kSampleBytes = size_t{64} << 10;
    const bool sample_whole = last || text.size() > kSampleBytes;
    last = last && text.size() <= kSampleBytes;
    text = text.substr(0, kSampleBytes);
    size_t fewest = SIZE_MAX;
    for (size_t rows = 0; rows < kSampleRows && fewest > header_fields_;) {
      const size_t next = text.empty() ? 0 : after_line_end(text, cut_fields(text), last);
      if (next == 0 && !sample_whole) return false;
      if (next == 0) break;
      text.remove_prefix(next);
      if (is_blank_row()) continue;
      ++rows;
      if (fills_header()) fewest = std::min(fewest, fields_.size());
    }
    row_fields_ = fewest == SIZE_MAX ? header_fields_ : fewest;
    return true;
  }

  // Fills fields_, and returns where the record's text ends. An empty field without quotes is NULL.
  [[gnu::always_inline]] size_t cut_fields(std::string_view text) {
    quoted_lines_ = 0;
    has_quoted_break_ = false;
    unclosed_ = false;
    if (!spaced_) {  // Most lines have as many fields as the last.
      const PlainLine line = cut_plain_line(text, delimiter_, '"', fields_);
      if (line.size > 0 && unquote(fields_, '"', line.marks)) return line.size;
    }
    return cut_any_fields(text);
  }

  [[gnu::noinline]] size_t cut_any_fields(std::string_view text) {
    fields_.clear();
    for (size_t at = 0, cut = 0;; ++at, ++cut) {
      if (cut > kFieldsMax) {
        // A line is cut again for each piece of it that arrives.
        if (cut == kFieldsMax + 1 && find_any(text, at, '\n', '\r') == text.size()) return text.size();
        fields_.pop_back();
      }
      if (spaced_ && !fields_.empty() && text.substr(at).starts_with(' ')) ++at;
      size_t quote = at;
      while (quote < text.size() && text[quote] == ' ') ++quote;
      if (quote < text.size() && text[quote] == '"') [[unlikely]] {
        at = cut_quoted(text, quote + 1);
      } else {
        const size_t begin = std::exchange(at, find_any(text, at, delimiter_, '\n', '\r'));
        fields_.emplace_back(at == begin ? nullptr : text.data() + begin, at - begin);
      }
      if (at == text.size() || text[at] != delimiter_) return at;
    }
  }

  size_t cut_quoted(std::string_view text, size_t begin) {
    size_t close = find_any(text, begin, '"');
    std::string unescaped;
    size_t copied = begin;
    while (text.substr(close).starts_with("\"\"")) {
      unescaped += text.substr(copied, close + 1 - copied);
      copied = close + 2;
      close = find_any(text, copied, '"');
    }
    const std::string_view tail = text.substr(copied, close - copied);
    fields_.push_back(copied == begin ? tail : cells_.keep(unescaped.append(tail)));
    quoted_lines_ += std::ranges::count(fields_.back(), '\n');
    has_quoted_break_ |= fields_.back().find_first_of("\r\n") != std::string_view::npos;
    if (close == text.size()) {
      unclosed_ = true;
      cells_.reject(Error(kBadRecord, "field {} opens a quote that is never closed", fields_.size()));
      return close;
    }
    const size_t end = find_any(text, close + 1, delimiter_, '\n', '\r');
    if (!is_blank(text.substr(close + 1, end - close - 1))) {
      cells_.reject(Error(kBadRecord, "field {} has text after its closing quote; write a quote as \"\"",
                          fields_.size()));
    }
    return end;
  }

  void read_header(std::string_view raw) {
    if (raw.size() == 5 && raw.starts_with("sep=")) {  // Excel's way to state the delimiter.
      delimiter_ = raw.back();
      delimiter_stated_ = true;
      return;
    }
    header_fields_ = fields_.size();
    while (is_blank(fields_.back())) fields_.pop_back();
    spaced_ = fields_.size() > 1 &&
              std::ranges::all_of(std::span(fields_).subspan(1),
                                  [](std::string_view field) { return field.starts_with(' '); });
    std::set<std::string_view> undeclared;
    for (const std::string_view field : fields_) {
      const FieldUse use = cells_.use_of(field);
      const auto is_alike = [&](const Heading& other) {
        return other.column == use.column && other.part == use.part;
      };
      if (use.is_undeclared() ? !is_blank(field) && !undeclared.insert(trim(field)).second
                              : !use.ignored && std::ranges::any_of(header_, is_alike)) {
        throw Error(kRepeatedField, "line {}: the header names \"{}\" twice{}", line_, printable(trim(field)),
                    said_.advise("with that line skipped", "header", "NAME,..."));
      }
      header_.push_back(
          {use, std::string(trim(field)), use.column && takes_blanks(options_.schema[*use.column].type)});
    }
    check_header(raw);
    const auto columns = std::views::iota(size_t{0}, options_.schema.size());
    if (std::ranges::all_of(header_, [](const Heading& heading) { return heading.column.has_value(); }))
      mapping_ =
          std::ranges::equal(header_, columns, {}, &Heading::column) ? Mapping::kInOrder : Mapping::kOneToOne;
  }

  void check_header(std::string_view raw) const {
    if (const auto lack = cells_.first_lack(std::vector<FieldUse>(header_.begin(), header_.end()))) {
      throw Error(kBadRecord,
                  "line {}: the header lacks {} \"{}\"; the first line must name the columns, or be JSON, "
                  "and is \"{}\"{}{}{}",
                  line_, lack->what, lack->name, printable(raw, 60), lack->advice,
                  said_.advise("if the header comes later", "skip_lines", "N"),
                  said_.advise("if there is none", "header", "NAME,..."));
    }
    if (options_.open_column || options_.keep_invalid) return;
    for (const Heading& heading : header_) {
      if (heading.is_undeclared() && !heading.name.empty())
        throw Error(kUndeclaredField, "line {}: {}", line_, cells_.undeclared_field(heading.name).message());
    }
  }

  [[gnu::noinline]] void refuse_unended_row() {
    cells_.reject(Error(kBadRecord,
                        "the pipe ends within this line, so its last value may be cut short; if it is whole, "
                        "give it a line end, as `awk 1` does, or name the file"));
  }

  // A quote that is not closed at the end of a field of this line is taken for text.
  std::vector<std::string_view> fields_alone(std::string_view line) const {
    std::vector<std::string_view> fields;
    for (size_t at = 0; at <= line.size() && fields.size() < header_.size(); at += fields.back().size() + 1) {
      const std::string_view rest = line.substr(at);
      const auto end_from = [&](size_t from) { return std::min(rest.find(delimiter_, from), rest.size()); };
      size_t end = end_from(0);
      if (trim(rest.substr(0, end)).starts_with('"')) {
        size_t close = rest.find('"', rest.find('"') + 1);
        while (close < rest.size() && rest.substr(close).starts_with("\"\""))
          close = rest.find('"', close + 2);
        if (close < rest.size() && end_from(close) == close + 1) end = close + 1;
      }
      fields.push_back(rest.substr(0, end));
    }
    return fields;
  }

  // Whether a line by itself is as wide as a row, and has an event time in its place.
  bool looks_like_a_row(std::string_view line) const {
    // From 1980 to 2100. Under an epoch unit, a house's number is a time too.
    constexpr TimeRange kLikely{timestamp(315'532'800'000'000), timestamp(4'102'444'800'000'000)};
    const std::vector<std::string_view> fields = fields_alone(line);
    if (fields.size() < header_.size()) return false;
    std::map<size_t, std::string_view> parts;
    for (size_t index = 0; index < header_.size(); ++index) {
      const Heading& heading = header_[index];
      if ((heading.part ? cells_.names().source_columns()[*heading.part] : heading.column) ==
          options_.event_time)
        parts[heading.part.value_or(0)] = fields[index];
    }
    std::string time = fmt::format("{}", fmt::join(parts | std::views::values, " "));
    std::erase(time, '"');
    try {
      return kLikely.contains(timestamp(parse_timestamp(time, options_.values))) || time.contains(':');
    } catch (const Error&) {
      return false;
    }
  }

  // Two stray quotes make one valid text of all that is between them.
  [[gnu::noinline]] void refuse_swallowed_rows(std::string_view raw) {
    if (!options_.event_time) return;
    size_t rows = 0;
    for (size_t at = 0, end = 0; at < raw.size() && rows < 2; at = end + 1) {
      end = find_any(raw, at, '\n', '\r');
      rows += looks_like_a_row(raw.substr(at, end - at)) ? 1 : 0;
    }
    if (rows < 2) return;
    cells_.reject(
        Error(kBadRecord,
              "a quoted field takes in lines that look like rows; write a stray quote as \"\" within "
              "quotes, or send such a text as JSON"));
  }

  bool fills_header() const {
    return fields_.size() >= header_.size() &&
           std::ranges::all_of(std::span(fields_).subspan(header_.size()), is_blank);
  }

  // A row may do without the last separator that the others have, if it plainly ends with a value.
  bool has_right_width() const {
    return fills_header() && (fields_.size() == row_fields_ || !is_blank(fields_.back()));
  }

  void fill(std::span<std::string_view> record) {
    const size_t width = header_.size();
    if (fields_.size() != width || row_fields_ != width) [[unlikely]] {
      if (fields_.size() > kFieldsMax)
        return cells_.reject(Error(kBadRecord, "the row has over {} fields", kFieldsMax));
      if (!has_right_width()) {
        if (fills_header()) cells_.rest_on_others();  // Among others like it, it would pass.
        return cells_.reject(Error(kBadRecord, "the row has {} fields, but the header has {}{}",
                                   fields_.size(), width,
                                   row_fields_ > width ? ", and other rows end with a separator" : ""));
      }
    }
    for (size_t index = 0; index < width; ++index) {
      const Heading& heading = header_[index];
      const std::string_view field = fields_[index];
      if (heading.column) [[likely]] {
        record[*heading.column] = heading.is_text || !is_blank(field) ? field : std::string_view();
      } else {
        add_other(heading, index, field);
      }
    }
  }

  // For a field that does not fill a column alone.
  [[gnu::noinline]] void add_other(const Heading& heading, size_t index, std::string_view field) {
    if (heading.part) return cells_.add_part(*heading.part, field);
    if (heading.ignored || field.data() == nullptr || cells_.is_null_word(field)) return;
    if (!heading.name.empty()) {
      json_.truncate(0);
      print_json_string(json_, field);
      cells_.add_undeclared(heading.name, json_.view());
    } else if (!field.empty()) {
      cells_.reject(Error(kBadRecord, "field {} has a value, but no name in the header", index + 1));
    }
  }

  const Conventions& said_ = options_.conventions;
  char delimiter_ = said_.delimiter.value_or(',');
  bool delimiter_stated_ = said_.delimiter.has_value();
  bool spaced_ = false;  // The header has a space after each delimiter, so rows are taken to have one too.
  std::vector<Heading> header_;  // Without the empty ones at its end.
  size_t header_fields_ = 0;     // With those.
  size_t row_fields_ = 0;        // Zero until the first row.
  Mapping mapping_ = Mapping::kOther;

  // Of the record being cut.
  std::vector<std::string_view> fields_;
  Buffer json_;
  size_t quoted_lines_ = 0;
  bool has_quoted_break_ = false;
  bool unclosed_ = false;
};

}  // namespace

std::unique_ptr<Splitter> make_csv_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<CsvSplitter>(options, cells);
}

}  // namespace millrace::format
