// JSON objects as records: one a line, or in an array.

#include <algorithm>

#include "format/readers/json_layout.h"
#include "format/readers/json_object.h"
#include "format/readers/splitter.h"

namespace millrace::format {
namespace {

class NdjsonSplitter final : public Splitter {
 public:
  using Splitter::Splitter;

  size_t split(std::string_view text, bool last) override {
    if (const size_t taken = layout_->add_lines(text, line_); taken > 0) return taken;
    if (const size_t size = objects_->read_flat(text); size > 0) {
      if (cells_.new_fields().is_waiting()) return 0;
      const size_t end = size + (text.data()[size] == '\r' ? 1 : 0);
      if (end < text.size() && text[end] == '\n') {
        cells_.end_record(line_++, text.substr(0, size));
        return end + 1;
      }
    }
    const size_t end = text.find('\n');
    if (end == std::string_view::npos && !last) return 0;
    const std::string_view record = trim(text.substr(0, end));
    if (!record.empty()) {
      objects_->read(record);
      if (cells_.new_fields().is_waiting()) return 0;
      cells_.end_record(line_, record);
    }
    ++line_;
    return end == std::string_view::npos ? text.size() : end + 1;
  }

  void take_new_columns() override {
    layout_.emplace(options_, cells_);
    objects_.emplace(options_, cells_);
  }

 private:
  std::optional<JsonLayout> layout_{std::in_place, options_, cells_};
  std::optional<JsonObjectReader> objects_{std::in_place, options_, cells_};
};

class JsonSplitter final : public Splitter {
 public:
  using Splitter::Splitter;

  size_t split(std::string_view text, bool last) override {
    const char c = text.front();
    if (is_space(c)) {
      line_ += c == '\n' ? 1 : 0;
    } else if (place_ == Place::kOutside && c == '[') {
      place_ = Place::kOpened;
    } else if (place_ == Place::kAfterElement && c == ',') {
      place_ = Place::kAfterComma;
    } else if ((place_ == Place::kOpened || place_ == Place::kAfterElement) && c == ']') {
      place_ = Place::kOutside;
    } else if (place_ == Place::kAfterElement) {
      throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: expected , or ] after a record", line_);
    } else {
      return split_element(text, last);
    }
    return 1;
  }

  void check_end() const override {
    if (place_ == Place::kOutside) return;
    throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: the array is never closed", line_);
  }

  bool has_lines() const override { return false; }
  void take_new_columns() override { objects_.emplace(options_, cells_); }

 private:
  enum class Place : uint8_t { kOutside, kOpened, kAfterElement, kAfterComma };

  size_t split_element(std::string_view text, bool last) {
    size_t size = objects_->read_flat(text);
    const bool flat = size > 0;
    if (!flat) size = element_size(text);
    if (size == 0 && !last) return 0;
    if (size == 0) throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: the record never ends", line_);
    const std::string_view record = text.substr(0, size);
    if (!flat) objects_->read(record);
    if (cells_.new_fields().is_waiting()) return 0;
    cells_.end_record(line_, record);
    if (!flat && record.contains('\n')) line_ += std::ranges::count(record, '\n');
    if (place_ != Place::kOutside) place_ = Place::kAfterElement;
    return size;
  }

  // An element that is not an object is an invalid record, and has to be stepped over too.
  size_t element_size(std::string_view text) const {
    if (text.starts_with('{') || text.starts_with('[')) return measure_json(text).size;
    if (place_ == Place::kAfterComma && text.starts_with(']'))
      throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: there is a comma after the last record",
                  line_);
    if (place_ == Place::kOutside || text.starts_with(',') || text.starts_with(']')) {
      throw Error(sqlstate::kInvalidText, "line {}: invalid JSON: expected an object, found \"{}\"", line_,
                  printable(text.substr(0, text.find('\n')), 20));
    }
    if (!text.starts_with('"')) return find_any(text, 0, ',', ']') % text.size();
    size_t at = 1;
    while ((at = find_any(text, at, '"', '\\')) < text.size() && text[at] == '\\') at += 2;
    return at < text.size() ? at + 1 : 0;
  }

  std::optional<JsonObjectReader> objects_{std::in_place, options_, cells_};
  Place place_ = Place::kOutside;
};

}  // namespace

std::unique_ptr<Splitter> make_ndjson_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<NdjsonSplitter>(options, cells);
}

std::unique_ptr<Splitter> make_json_splitter(const ReadOptions& options, Cells& cells) {
  return std::make_unique<JsonSplitter>(options, cells);
}

}  // namespace millrace::format
