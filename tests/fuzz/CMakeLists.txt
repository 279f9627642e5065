# NAME_fuzzer.cc becomes a libFuzzer executable that links every module. To run one:
#   cmake -S . -B build-fuzz -G Ninja -DSHOAL_BUILD_FUZZERS=ON -DSHOAL_SANITIZER=address,undefined
#   ninja -C build-fuzz frame_parser_fuzzer && build-fuzz/bin/frame_parser_fuzzer -max_total_time=60
if(NOT SHOAL_BUILD_FUZZERS)
  return()
endif()

file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name} PRIVATE shoal_test_set shoal_cli shoal_simulator shoal_warnings)
endforeach()
