// Most senders write every JSON object alike: the same members in the same order. Such lines are cut at their
// commas, as CSV is, and each piece is then held against what should come before its value.
#pragma once

#include "format/readers/cells.h"

namespace millrace::format {

class JsonLayout {
 public:
  JsonLayout(const ReadOptions& options, Cells& cells) : options_(options), cells_(cells) {}

  // As Cells::add_plain_lines(). It takes only objects that JsonObjectReader would read in the same way.
  size_t add_lines(std::string_view text, uint64_t& line);

 private:
  static constexpr size_t kLeadBytesMax = 32;
  using Lead = uint8_t __attribute__((ext_vector_type(kLeadBytesMax)));

  struct Member {
    Lead lead;  // As in `{"name": `.
    uint32_t lead_bytes;
    uint32_t column;
    bool is_number;
  };

  void learn(std::string_view line);
  std::optional<Member> member_at(std::string_view piece) const;
  size_t cut(std::string_view text, std::span<std::string_view> record);

  const ReadOptions& options_;
  Cells& cells_;
  std::vector<Member> members_;
  std::vector<std::string_view> pieces_;  // One for each member.
  size_t misses_ = 0;                     // Lines in a row that did not fit.
};

}  // namespace millrace::format
