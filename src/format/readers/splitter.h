// What each syntax has to do: find the records in text, and the fields in each record.
#pragma once

#include "format/readers/blocks.h"
#include "format/readers/cells.h"

namespace millrace::format {

class Splitter {
 public:
  Splitter(const ReadOptions& options, Cells& cells) : options_(options), cells_(cells) {}
  virtual ~Splitter() = default;

  // Reads a record or several, or whatever else comes next, from the start of `text`, and returns how many
  // bytes that took: none if it is not whole yet. `last` says that no more will come. `text` is not empty,
  // and is padded like a Buffer. Throws only where nothing further can be read.
  virtual size_t split(std::string_view text, bool last) = 0;

  // Called between two records.
  virtual void take_new_columns() {}

  // Called at the end of the input. Throws if it may not end here.
  virtual void check_end() const {}

  // Whether a record without a line break in its first megabyte is sure to end at the next one.
  virtual bool has_lines() const { return true; }

  uint64_t line() const { return line_; }
  void skip_line() { ++line_; }

 protected:
  const ReadOptions& options_;
  Cells& cells_;
  uint64_t line_ = 1 + options_.conventions.skip_lines;
};

std::unique_ptr<Splitter> make_csv_splitter(const ReadOptions& options, Cells& cells);
std::unique_ptr<Splitter> make_copy_csv_splitter(const ReadOptions& options, Cells& cells);
std::unique_ptr<Splitter> make_copy_text_splitter(const ReadOptions& options, Cells& cells);
std::unique_ptr<Splitter> make_copy_binary_splitter(const ReadOptions& options, Cells& cells);
std::unique_ptr<Splitter> make_ndjson_splitter(const ReadOptions& options, Cells& cells);
std::unique_ptr<Splitter> make_json_splitter(const ReadOptions& options, Cells& cells);

// For a header that is all there is.
[[noreturn]] inline void refuse_endless_header(uint64_t line) {
  throw Error(kBadRecord,
              "line {}: the header runs to the end of the input, so the line ends were probably lost; curl "
              "drops them with -d, and keeps them with --data-binary",
              line);
}

// Where the next line starts, given that one ends at `at`, with LF, CRLF, CR or the end of the input. Zero if
// that depends on what is yet to come.
inline size_t after_line_end(std::string_view text, size_t at, bool last) {
  if (at == text.size()) return last ? at : 0;
  if (text[at] == '\n') return at + 1;
  if (at + 1 == text.size()) return last ? at + 1 : 0;
  return text[at + 1] == '\n' ? at + 2 : at + 1;
}

}  // namespace millrace::format
