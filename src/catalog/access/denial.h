// What a denial was about. Errors cross threads and nodes as a code and a message, so it is read from that.
#pragma once

#include "catalog/model/schemas.h"

namespace millrace::catalog {

// The relation that the message ends with, as permission_denied()'s does. Empty unless it exists.
inline std::string relation_denied(const State& state, const Error& error) {
  const std::string& message = error.message();
  // Such a user must not learn what the schema has, so the error names no more.
  if (const std::string start = denied_for_schema("").message(); message.starts_with(start))
    return message.substr(start.size());
  if (!error.is(sqlstate::kNotAllowed) || !message.ends_with('"')) return "";
  for (const std::string_view before : {" for \"", " on \""}) {
    const size_t found = message.find(before);
    if (found == std::string::npos) continue;
    const size_t start = found + before.size();
    if (std::string name = message.substr(start, message.size() - 1 - start); state.has_relation(name))
      return name;
  }
  return "";
}

}  // namespace millrace::catalog
