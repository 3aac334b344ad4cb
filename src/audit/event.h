// A row of the audit log. It has names, and never a value, a key, a secret or a message.
#pragma once

#include <cstdint>
#include <string>

#include "base/actor.h"
#include "base/time.h"

namespace millrace::audit {

class Log;

// The numbers of these two are stored.
enum class Outcome : uint8_t { kOk, kRefused, kFailed, kRolledBack, kUnknown };

// Each has its own room, so that what is frequent, or open to many, cannot push out what is not.
enum class Section : uint8_t {
  kLogins,
  kFailedLogins,
  kFailures,        // Other refusals, and changes that never began.
  kEdits,           // Of records, by UPDATE, DELETE and ON CONFLICT.
  kAdministration,  // The other changes of administrators,
  kOtherChanges,    // and of other users.
};

// Longer texts are cut.
inline constexpr size_t kNameBytesMax = 128;
inline constexpr size_t kDetailBytesMax = 1000;

struct Action {
  std::string name;  // Such as "DROP TABLE". There are only so many.
  std::string object;
  std::string detail;

  auto operator<=>(const Action&) const = default;
};

struct Event {
  uint64_t id = 0;  // A later event with the same one replaces it.
  Timestamp at;
  Timestamp last_at;
  uint64_t count = 1;
  std::string node;
  Actor actor;
  Action action;
  Outcome outcome = Outcome::kUnknown;
  std::string sqlstate;
};

}  // namespace millrace::audit
