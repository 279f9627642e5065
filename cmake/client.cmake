# The executables of the client package and the client archive.

# The client build has the objects of the target shoal, except for the server commands.
add_executable(client_executable EXCLUDE_FROM_ALL src/tools/client_build/server_commands.cc)
target_link_libraries(client_executable PRIVATE shoal_main shoal_warnings)
set_target_properties(client_executable PROPERTIES OUTPUT_NAME shoal RUNTIME_OUTPUT_DIRECTORY client)

add_executable(archive_launcher EXCLUDE_FROM_ALL packaging/archive/launcher.c)
target_link_libraries(archive_launcher PRIVATE shoal_warnings -static)
set_target_properties(archive_launcher PROPERTIES OUTPUT_NAME shoal RUNTIME_OUTPUT_DIRECTORY launcher)
