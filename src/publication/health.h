// How a sender's failures show in its status, the log and the metrics.
#pragma once

#include "publication/protocol.h"

namespace millrace::publication {

// The longest pause between two tries.
inline constexpr Duration kBackoffMax = 5s;

// Whether trying again cannot help before somebody acts.
bool stops(const Error& error);

void note_error(Runtime& runtime, std::string_view publication, const Error& error, SenderStatus& status);
void note_recovery(std::string_view publication, SenderStatus& status);
void note_rows(Runtime& runtime, uint64_t rows, SenderStatus& status);

}  // namespace millrace::publication
