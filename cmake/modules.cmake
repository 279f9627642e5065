add_library(shoal_warnings INTERFACE)
target_compile_options(shoal_warnings INTERFACE -Wall -Wextra -Werror -Wshadow -Wimplicit-fallthrough
                       -Wno-missing-designated-field-initializers)

# Defines a library from the sources under src/DIRECTORY, such as shoal_common for base/common.
# Further arguments are its dependencies.
function(add_shoal_module directory)
  get_filename_component(name ${directory} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${directory}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(shoal_${name} STATIC ${sources})
  target_include_directories(shoal_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(shoal_${name} PUBLIC ${ARGN} PRIVATE shoal_warnings)
endfunction()

# Adds the sources under src/DIRECTORY to the library of a module that they depend on, and that depends on them.
function(add_module_directory target directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${directory}/*.cc)
  target_sources(${target} PRIVATE ${sources})
endfunction()
