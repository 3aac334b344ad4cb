find_package(absl REQUIRED)
find_package(simdjson REQUIRED)
millrace_layer(format USES millrace_column absl::flat_hash_map absl::time absl::strings simdjson::simdjson idn z zstd)

# The time zones of the machine that builds, for zone_rules.cpp. Their source has every name, also where tzdata
# leaves the old ones to another package.
set(rules /usr/share/zoneinfo/tzdata.zi)
set(zones ${CMAKE_CURRENT_BINARY_DIR}/zones)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${rules})
find_program(ZIC zic PATHS /usr/sbin REQUIRED)
file(REMOVE_RECURSE ${zones})
execute_process(COMMAND ${ZIC} -b fat -d ${zones} ${rules} COMMAND_ERROR_IS_FATAL ANY)
file(GLOB_RECURSE names RELATIVE ${zones} ${zones}/*)
set(entries "")
foreach(name IN LISTS names)
  string(TOLOWER ${name} key)
  file(READ ${zones}/${name} digits HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" escaped ${digits})
  string(APPEND entries "{\"${key}\", \"${escaped}\"sv},\n")
endforeach()
file(CONFIGURE OUTPUT zone_files.inc @ONLY CONTENT [[
const std::map<std::string_view, std::string_view>& files() {
  using std::literals::operator""sv;
  static const std::map<std::string_view, std::string_view> kFiles = {@entries@};
  return kFiles;
}
]])
set_source_files_properties(zone_rules.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})
