add_library(shoal_warnings INTERFACE)
target_compile_options(shoal_warnings INTERFACE -Wall -Wextra -Werror -Wshadow -Wimplicit-fallthrough
                       -Wno-missing-designated-field-initializers)

# Generated messages are included as "proto/NAME.pb.h".
file(GLOB proto_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/*.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
foreach(proto_file ${proto_files})
  get_filename_component(name ${proto_file} NAME_WE)
  set(stem ${generated_directory}/proto/${name}.pb)
  add_custom_command(OUTPUT ${stem}.cc ${stem}.h DEPENDS ${proto_files}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${generated_directory} ${proto_file})
  list(APPEND generated_sources ${stem}.cc)
endforeach()
add_library(shoal_proto STATIC ${generated_sources})
target_include_directories(shoal_proto SYSTEM PUBLIC ${generated_directory})
target_link_libraries(shoal_proto PUBLIC protobuf::libprotobuf)

# Defines the library shoal_NAME from the sources under src/NAME. Further arguments are its dependencies.
function(add_shoal_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(shoal_${name} STATIC ${sources})
  target_include_directories(shoal_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(shoal_${name} PUBLIC ${ARGN} PRIVATE shoal_warnings)
endfunction()
