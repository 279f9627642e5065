# libshoal.so: the C API and the modules below it, of which only the shoal_* functions are exported.
set(export_list ${PROJECT_SOURCE_DIR}/src/c_api/exports.map)
# Keeps std::terminate on the library's threads from ending the application (src/c_api/loop_thread.cc).
target_link_options(shoal_c_api INTERFACE -Wl,--wrap=_ZSt9terminatev)
add_library(libshoal SHARED $<TARGET_OBJECTS:shoal_c_api>)
target_include_directories(libshoal INTERFACE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(libshoal PRIVATE shoal_c_api)
# The library installs a new-handler, so dlclose must not unmap it.
target_link_options(libshoal PRIVATE -Wl,--version-script=${export_list} -Wl,-z,nodelete)
# SOVERSION changes when a change to shoal.h breaks programs that are already linked.
set_target_properties(libshoal PROPERTIES OUTPUT_NAME shoal VERSION ${PROJECT_VERSION} SOVERSION 0
                      LINKER_LANGUAGE CXX LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
                      LINK_DEPENDS ${export_list})

add_executable(publish_example examples/publish.c)
target_link_libraries(publish_example PRIVATE libshoal Threads::Threads shoal_warnings)
