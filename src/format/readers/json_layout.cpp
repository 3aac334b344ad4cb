#include "format/readers/json_layout.h"

#include "format/readers/json_object.h"
#include "format/readers/plain_line.h"

namespace millrace::format {

size_t JsonLayout::add_lines(std::string_view text, uint64_t& line) {
  constexpr size_t kMissesBorne = 4;
  constexpr size_t kLinesBetweenTries = 256;
  // Learning costs as much as tens of lines, so it is for texts that have them.
  constexpr size_t kTextBytesMin = 2048;
  const size_t misses = misses_++;
  if (misses % kLinesBetweenTries == (members_.empty() ? 0 : kMissesBorne) && text.size() >= kTextBytesMin) {
    learn(text.substr(0, find_any(text, 0, '\n')));
  } else if (misses >= kMissesBorne) {
    return 0;
  }
  if (members_.empty()) return 0;
  const size_t taken = cells_.add_plain_lines(
      text, line, [this] [[gnu::always_inline]] (std::string_view rest, std::span<std::string_view> record) {
        return cut(rest, record);
      });
  if (taken > 0) misses_ = 0;
  return taken;
}

void JsonLayout::learn(std::string_view line) {
  members_.clear();
  if (!line.starts_with('{')) return;
  std::vector<bool> filled(options_.schema.size());
  for (size_t at = 0; at < line.size(); at = find_any(line, at, ',') + 1) {
    const size_t brace = at == 0 ? 1 : 0;
    std::optional<Member> member = member_at(line.substr(at + brace));
    if (!member || filled[member->column] || member->lead_bytes + brace > kLeadBytesMax)
      return members_.clear();
    member->lead_bytes += brace;
    filled[member->column] = true;
    std::memcpy(&member->lead, &line[at], sizeof(Lead));
    members_.push_back(*member);
  }
  pieces_.resize(members_.size());
}

// Nothing unless it fills a column with its text.
std::optional<JsonLayout::Member> JsonLayout::member_at(std::string_view piece) const {
  const size_t open = piece.starts_with(' ') ? 1 : 0;
  const size_t close = find_any(piece, open + 1, '"', '\\', ',');
  if (!piece.substr(open).starts_with('"') || !piece.substr(close).starts_with("\":")) return std::nullopt;
  const std::string_view name = piece.substr(open + 1, close - open - 1);
  const std::optional<size_t> column =
      simdjson::validate_utf8(name) ? cells_.use_of(name).column : std::nullopt;
  if (!column || options_.schema[*column].type.id == TypeId::kJsonb) return std::nullopt;
  const size_t lead_bytes = close + (piece.substr(close).starts_with("\": ") ? 3 : 2);
  return Member{.lead_bytes = static_cast<uint32_t>(lead_bytes),
                .column = static_cast<uint32_t>(*column),
                .is_number = is_number(options_.schema[*column].type)};
}

[[gnu::always_inline]] inline size_t JsonLayout::cut(std::string_view text,
                                                     std::span<std::string_view> record) {
  using Flags = bool __attribute__((ext_vector_type(kLeadBytesMax)));
  const PlainLine line = cut_plain_line(text, ',', '"', pieces_);
  if (line.size == 0 || line.needs_escapes || text[line.size - 1] != '}') return 0;
  pieces_.back().remove_suffix(1);
  if (members_.size() < record.size()) cells_.make_absent(record);
  size_t quotes = 2 * members_.size();
  for (const std::string_view* piece = pieces_.data(); const Member& member : members_) {
    std::string_view value = *piece++;
    if (value.size() <= member.lead_bytes) return 0;
    Lead lead;
    std::memcpy(&lead, value.data(), sizeof lead);
    const auto differences =
        __builtin_bit_cast(uint32_t, __builtin_convertvector(lead != member.lead, Flags));
    if (std::cmp_less(std::countr_zero(differences), member.lead_bytes)) return 0;
    value.remove_prefix(member.lead_bytes);
    if (member.is_number && is_digit(value.front()) && is_digit(value.back())) {
      // The column's own parser checks the rest.
    } else if (is_quoted(value, '"')) {
      value = {value.data() + 1, value.size() - 2};
      quotes += 2;
    } else if (value == "null") {
      value = {};
    } else if (!is_json_number(value) && value != "true" && value != "false") {
      return 0;
    }
    record[member.column] = value;
  }
  return quotes == line.marks ? line.size : 0;
}

}  // namespace millrace::format
