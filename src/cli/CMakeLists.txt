# Commands register themselves, so they are linked as objects: a library's unused members would be dropped.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(millrace ${sources})
foreach(layer IN LISTS layers)
  if(TARGET millrace_${layer})
    target_link_libraries(millrace PRIVATE millrace_${layer})
  endif()
endforeach()
find_package(absl REQUIRED)
target_link_libraries(millrace PRIVATE absl::symbolize)

if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  find_library(JEMALLOC libjemalloc_pic.a REQUIRED)
  target_link_libraries(millrace PRIVATE ${JEMALLOC})
  target_link_options(millrace PRIVATE LINKER:--wrap=_Znwm,--wrap=posix_memalign)  # See allocator.cpp.
endif()
