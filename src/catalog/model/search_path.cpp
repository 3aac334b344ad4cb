#include "catalog/model/search_path.h"

#include "catalog/model/roles.h"
#include "catalog/model/schemas.h"
#include "format/identifiers.h"

namespace millrace::catalog {

std::optional<std::vector<std::string>> parse_search_path(std::string_view text) {
  std::optional<std::vector<std::string>> names = format::parse_identifiers(text, ',');
  if (!names) return std::nullopt;
  for (std::string& name : *names) {
    // SQL has cut the schema's own name, between two characters.
    size_t size = std::min(name.size(), kSqlNameBytesMax);
    while (size > 0 && size < name.size() && (name[size] & 0xC0) == 0x80) --size;
    name.resize(size);
  }
  return names;
}

std::vector<std::string> usable_schemas(const State& state, const std::string& user,
                                        std::vector<std::string> listed,
                                        bool (*is_special)(const State&, std::string_view)) {
  std::vector<std::string> path;
  for (std::string& name : listed) {
    // Clients often call themselves millrace, and mean no schema by that.
    if (name == "$user" && !is_system_schema(user)) name = user;
    const auto schema = find(state.schemas, name);
    const bool is_usable = schema ? may_use(state, user, *schema) : is_special(state, name);
    if (is_usable && std::ranges::count(path, name) == 0) path.push_back(std::move(name));
  }
  return path;
}

void check_bare_name(const State& state, const std::string& user, std::string_view text) {
  if (state.schemas.size() < 2) return;
  const QualifiedName name = parse_name(state, text);
  if (!name.schema.empty()) return;
  const std::string setting =
      options_of_user(state, user).settings.try_emplace("search_path", kUsualSearchPath).first->second;
  for (const std::string& schema : usable_schemas(state, user, parse_search_path(setting).value(),
                                                  [](const State&, std::string_view) { return false; })) {
    const std::string key = key_of(state, {schema, name.name});
    if (!state.has_relation(key)) continue;
    if (schema == kPublic) return;
    throw Error(kAmbiguousName,
                "the name {0} means public.{0} here, but {1} in this user's SQL; write it with its schema",
                key_of(state, name), key);
  }
}

}  // namespace millrace::catalog
