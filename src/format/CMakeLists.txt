find_package(absl REQUIRED)
find_package(simdjson REQUIRED)

# The structs of Parquet's metadata.
find_program(THRIFT thrift REQUIRED)
set(generated ${CMAKE_BINARY_DIR}/parquet_metadata)
file(MAKE_DIRECTORY ${generated})
add_custom_command(OUTPUT ${generated}/metadata_types.cpp ${generated}/metadata_types.h
                   COMMAND ${THRIFT} --gen cpp:no_default_operators,moveable_types -out ${generated}
                           ${CMAKE_CURRENT_SOURCE_DIR}/parquet/metadata.thrift
                   DEPENDS parquet/metadata.thrift)
add_library(parquet_metadata STATIC ${generated}/metadata_types.cpp)
target_compile_options(parquet_metadata PRIVATE -w)
target_include_directories(parquet_metadata SYSTEM PUBLIC ${generated})
target_link_libraries(parquet_metadata PUBLIC thrift)

millrace_layer(format USES millrace_column absl::flat_hash_map absl::time absl::strings simdjson::simdjson idn z zstd)
# The installed client library reads no files, so its users need none of these.
target_link_libraries(millrace_format PUBLIC "$<BUILD_INTERFACE:parquet_metadata;snappy;lz4;brotlidec>")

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
