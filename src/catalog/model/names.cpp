#include "catalog/model/names.h"

namespace millrace::catalog {
namespace {

bool needs_quotes(std::string_view part) { return part.contains('.') || part.starts_with('"'); }

std::string spelled(std::string_view part) {
  if (!needs_quotes(part)) return std::string(part);
  std::string text = "\"";
  for (const char letter : part) text.append(letter == '"' ? 2 : 1, letter);
  return text + '"';
}

// Takes one part from the front of `text`. It is empty if there is none, or its quote is not closed.
std::string take_part(std::string_view& text) {
  std::string part;
  if (!text.starts_with('"')) {
    part = text.substr(0, text.find('.'));
    text.remove_prefix(part.size());
    return part;
  }
  while (text.starts_with('"')) {
    const size_t end = text.find('"', 1);
    if (end == std::string_view::npos) return "";
    part += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (text.starts_with('"')) part += '"';
  }
  return part;
}

QualifiedName split(const State& state, std::string_view text) {
  if (state.has_schemas()) {
    std::string_view rest = text;
    std::string first = take_part(rest);
    if (!first.empty() && rest.empty()) return {.name = std::move(first)};
    if (!first.empty() && rest.starts_with('.')) {
      rest.remove_prefix(1);
      std::string second = take_part(rest);
      if (!second.empty() && rest.empty()) return {std::move(first), std::move(second)};
    }
  }
  return {.name = std::string(text)};
}

}  // namespace

std::string key_of(const State& state, const QualifiedName& name) {
  const bool is_in_public = name.schema.empty() || name.schema == kPublic;
  if (is_in_public) return state.has_schemas() ? spelled(name.name) : name.name;
  return spelled(name.schema) + "." + spelled(name.name);
}

QualifiedName parts_of(const State& state, std::string_view key) {
  QualifiedName parts = split(state, key);
  if (parts.schema.empty()) parts.schema = kPublic;
  return parts;
}

std::string with_suffix(const State& state, std::string_view key, std::string_view suffix) {
  QualifiedName parts = split(state, key);
  parts.name += suffix;
  return key_of(state, parts);
}

QualifiedName parse_name(const State& state, std::string_view text) {
  QualifiedName parts = split(state, text);
  if (!state.unquoted_names.contains(text)) return parts;
  QualifiedName old{std::string(kPublic), std::string(text)};
  const std::string old_key = key_of(state, old);
  const std::string key = key_of(state, parts);
  if (old_key == key || !state.has_relation(old_key)) return parts;
  if (!state.has_relation(key)) return old;
  const QualifiedName other = parts_of(state, key);
  throw Error(kAmbiguousName, R"(the name {} could mean two relations; write {} or "{}".{})", text, old_key,
              other.schema, spelled(other.name));
}

std::string key_named(const State& state, std::string_view text) {
  return key_of(state, parse_name(state, text));
}

}  // namespace millrace::catalog
