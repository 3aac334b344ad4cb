# cmake -DPREFIX=window/ -DORDER=a,b,c -P check_order.cmake, in src/
#
# Fails if a source includes a header that comes later in ORDER than it does. An item is a folder below PREFIX,
# one header directly in PREFIX, or "." for all other headers there. Tests and fuzzers may include anything, to
# set up what they test. So may the .cpp files directly in PREFIX, which wire its folders together.
cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";" order ${ORDER})

function(find_place path result)
  string(REGEX REPLACE "^${PREFIX}(.+)$" "\\1" path ${path})
  cmake_path(GET path PARENT_PATH folder)
  list(FIND order ${path} place)
  if(NOT folder AND place EQUAL -1)
    list(FIND order . place)
  endif()
  while(folder AND place EQUAL -1)
    list(FIND order ${folder} place)
    cmake_path(GET folder PARENT_PATH folder)
  endwhile()
  set(${result} ${place} PARENT_SCOPE)
endfunction()

file(GLOB_RECURSE sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} ${PREFIX}*.h ${PREFIX}*.cpp)
list(FILTER sources EXCLUDE REGEX "/(tests|fuzz)/|^${PREFIX}[^/]+\\.cpp$")
foreach(source IN LISTS sources)
  find_place(${source} own)
  if(own EQUAL -1)
    message(SEND_ERROR "src/${source} has no place in the order ${ORDER}")
    continue()
  endif()
  file(STRINGS ${source} includes REGEX "^#include \"(${PREFIX}|\\.\\./)")
  foreach(include IN LISTS includes)
    string(REGEX REPLACE "^#include \"([^\"]+)\".*" "\\1" header "${include}")
    find_place(${header} place)
    if(place GREATER own OR header MATCHES "^\\.\\./")
      message(SEND_ERROR "src/${source} includes ${header}, which comes after it in the order ${ORDER}")
    endif()
  endforeach()
endforeach()
