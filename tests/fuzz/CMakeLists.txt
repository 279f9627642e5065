# NAME_fuzzer.cc becomes a libFuzzer executable. scripts/fuzz.sh builds and runs them.
if(NOT SHOAL_BUILD_FUZZERS)
  return()
endif()

file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name} PRIVATE shoal_test_set shoal_simulator shoal_warnings)
endforeach()
