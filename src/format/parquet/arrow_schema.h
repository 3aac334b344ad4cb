// Arrow's writers keep their own schema in a note of the footer. It tells what Parquet's INT96 cannot.
#pragma once

#include <string_view>
#include <vector>

namespace millrace::format::parquet {

inline constexpr std::string_view kArrowSchemaNote = "ARROW:schema";

// For each field at the top, whether it is a timestamp without a zone. Throws if the note is damaged.
std::vector<bool> local_times_in_arrow_schema(std::string_view note);

}  // namespace millrace::format::parquet
