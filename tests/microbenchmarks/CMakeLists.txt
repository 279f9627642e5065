# NAME_benchmark.cc becomes an executable that measures one layer. ctest does not run them.
file(GLOB benchmark_sources CONFIGURE_DEPENDS *_benchmark.cc)
foreach(source ${benchmark_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE shoal_raft CLI11::CLI11 shoal_warnings)
endforeach()
target_link_libraries(activity_benchmark PRIVATE shoal_admin shoal_server)
