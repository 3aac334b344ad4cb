// An invalid record keeps the values of its key that could be parsed, so that an erasure knows whose it is.
// Only the reader can tell which fields those are. They travel to the partition's leader after the record's
// cause, as a zero byte, a column's name, a zero byte and its value as text, for each column.
#pragma once

#include <optional>
#include <string>

#include "column/column.h"

namespace millrace::format {

// Of one row of `records`, for those of the `key` columns that are neither NULL nor the event time.
std::string packed_key(const Schema& schema, std::span<const uint32_t> key, std::optional<size_t> event_time,
                       const Batch& records, size_t row);

// The key is left out until the upgrade is finalized, since a leader of 0.5.1 would take it for the cause.
std::string cause_with_key(std::string_view cause, std::string_view packed_key);
std::string_view cause_without_key(std::string_view both);

// Whether the text of an invalid record has the greatest length, so that its end may be missing.
bool may_be_cut(std::string_view raw);

// A message that is too long for one row is set aside in several, each with such a cause. Parts count from 1.
std::string cause_of_part(std::string_view cause, size_t part, size_t parts);
bool names_a_part(std::string_view cause);

// One row, with the wanted columns of `schema`. Nothing unless `both` has a valid value for each.
std::optional<Batch> unpack_key(std::string_view both, const Schema& schema,
                                std::span<const uint32_t> wanted);

}  // namespace millrace::format
