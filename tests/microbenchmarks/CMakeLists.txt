# NAME_benchmark.cc becomes an executable that measures one layer. ctest does not run them.
file(GLOB benchmark_sources CONFIGURE_DEPENDS *_benchmark.cc)
foreach(source ${benchmark_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE shoal_raft CLI11::CLI11 shoal_warnings)
endforeach()
target_link_libraries(activity_benchmark PRIVATE shoal_admin shoal_server)

add_executable(lease_model EXCLUDE_FROM_ALL lease_model.cc)
target_link_libraries(lease_model PRIVATE shoal_simulation shoal_warnings CLI11::CLI11 ${TCMALLOC_LIBRARY})
