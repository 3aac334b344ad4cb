// Puts the members of a JSON object into a record's cells.
#pragma once

#include <simdjson.h>

#include <unordered_map>

#include "format/readers/cells.h"

namespace millrace::format {

struct JsonExtent {
  size_t size = 0;  // Zero if it does not end within the text.
  size_t depth = 0;
};

// Of the object or array that `text` starts with. Looks only at quotes and brackets.
JsonExtent measure_json(std::string_view text);

Error record_too_large();

// Whether JSON has more outside its strings than the values of a record can. Ask before parsing it, since a
// parser takes up to twenty times that much memory.
bool is_too_long_to_parse(std::string_view text);

bool is_json_number(std::string_view token);

// Both ways to read begin a record, and leave it to the caller to end it. Text must be padded like a Buffer.
class JsonObjectReader {
 public:
  JsonObjectReader(const ReadOptions& options, Cells& cells) : options_(options), cells_(cells) {}

  // Reads the object that `text` starts with and returns its size, if it is of the usual kind: on one line,
  // with no nesting, no escapes and no exponents. Otherwise zero.
  size_t read_flat(std::string_view text);
  // Reads anything, and rejects the record unless `text` is one object without space around it.
  void read(std::string_view text);

 private:
  struct Key : FieldUse {
    std::string quoted_tail;  // As it was written, after its opening quote.
    Block head{};             // Of that.
    std::string name;
    bool is_number = false;
    bool is_jsonb = false;
    Key* follower = nullptr;  // In the last record that had it. Most senders keep to one order.
  };

  void begin_record();
  size_t read_flat_members(std::string_view text);
  size_t read_flat_value(std::string_view text, size_t at, const Key& key);
  void add_other(const Key& key, std::string_view value);
  void read_object(std::string_view text);
  std::string_view cell_of(simdjson::ondemand::value& value, const Field& field);
  // `rest` follows a key's opening quote. Null if that is not the key that came next last time.
  static Key* expected_key(const Key& before, std::string_view rest);
  Key& find_key(std::string_view quoted_tail, std::string_view name, Key& before);

  const ReadOptions& options_;
  Cells& cells_;
  simdjson::ondemand::parser parser_;
  std::unordered_map<std::string, Key> keys_;  // By quoted_tail.
  Key start_;                                  // Its follower is the first.
  Key unkept_;                                 // For one that is too long, or one too many.
  size_t flat_pause_ = 0;                      // After an object that was not flat, some are not tried.
  std::span<std::string_view> record_;
  uint64_t serial_ = 0;
  std::vector<uint64_t> filled_in_ = std::vector<uint64_t>(options_.schema.size());  // A serial per column.
};

}  // namespace millrace::format
