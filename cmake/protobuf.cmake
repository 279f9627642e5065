# The library shoal_proto. Generated messages are included as "proto/NAME.pb.h".
file(GLOB proto_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/*.proto)
set(staging_directory ${PROJECT_BINARY_DIR}/protoc-output)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${staging_directory} ${generated_directory}/proto)
foreach(proto_file ${proto_files})
  get_filename_component(name ${proto_file} NAME_WE)
  list(APPEND staged_files ${staging_directory}/proto/${name}.pb.cc ${staging_directory}/proto/${name}.pb.h)
  list(APPEND generated_files ${generated_directory}/proto/${name}.pb.cc ${generated_directory}/proto/${name}.pb.h)
endforeach()
# An unchanged output keeps its modification time, so an edit rebuilds only the users of the edited file.
add_custom_command(OUTPUT ${generated_files} DEPENDS ${proto_files}
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${staging_directory} ${proto_files}
  COMMAND ${CMAKE_COMMAND} -E copy_if_different ${staged_files} ${generated_directory}/proto
  COMMENT "Generating the Protocol Buffers messages")
add_library(shoal_proto STATIC ${generated_files})
target_include_directories(shoal_proto SYSTEM PUBLIC ${generated_directory})
target_link_libraries(shoal_proto PUBLIC protobuf::libprotobuf)
