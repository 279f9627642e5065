cmake_minimum_required(VERSION 3.25)

# g++ 12 miscompiles several coroutine constructs (journal/toolchain.md).
set(CMAKE_CXX_COMPILER clang++-19 CACHE STRING "C++ compiler")
set(CMAKE_C_COMPILER clang-19 CACHE STRING "C compiler")
set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_SOURCE_DIR}/cmake/compile.sh ${CMAKE_SOURCE_DIR} ${CMAKE_BINARY_DIR}
    CACHE STRING "Command that runs the C++ compiler")
set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type")
project(shoalfs VERSION 0.5.0 LANGUAGES C CXX)

option(SHOAL_BUILD_TESTS "Build the tests and the simulator" ON)
option(SHOAL_BUILD_FUZZERS "Build the libFuzzer targets, and instrument all code for them" OFF)
set(SHOAL_SANITIZER "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
# Executables get -fPIC too, because they share precompiled headers with libraries.
add_compile_options(-fPIC -fno-plt -pthread -fno-omit-frame-pointer -ffunction-sections -fdata-sections)
# ccache needs precompiled headers that are equal for equal input.
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
add_link_options(-fuse-ld=lld -Wl,--gc-sections -Wl,--as-needed)
if(SHOAL_SANITIZER)
  add_compile_options(-fsanitize=${SHOAL_SANITIZER} -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${SHOAL_SANITIZER})
endif()
if(SHOAL_BUILD_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
  add_link_options(-fsanitize=fuzzer-no-link)
endif()

include(cmake/dependencies.cmake)
include(cmake/protobuf.cmake)
include(cmake/modules.cmake)

# A module includes only the modules that it lists.
add_shoal_module(base/common fmt::fmt spdlog::spdlog PkgConfig::xxhash absl::any_invocable absl::btree
                 absl::flat_hash_map absl::flat_hash_set absl::function_ref absl::strings absl::cleanup absl::node_hash_map absl::inlined_vector)
add_shoal_module(base/runtime shoal_common Boost::headers Threads::Threads)
add_shoal_module(rpc shoal_runtime shoal_proto OpenSSL::SSL ${IPSEC_MB_LIBRARY})
add_shoal_module(protocol shoal_common shoal_proto)
add_shoal_module(storage shoal_runtime shoal_proto PkgConfig::rocksdb)
add_shoal_module(raft shoal_storage shoal_rpc)
add_shoal_module(routing shoal_protocol shoal_rpc)
add_shoal_module(state/namespace shoal_protocol shoal_storage)
add_module_directory(shoal_namespace state/projects)
add_shoal_module(state/migration shoal_namespace)
add_shoal_module(state/history shoal_namespace)
add_shoal_module(control/node shoal_raft shoal_routing)
add_shoal_module(control/config shoal_node)
add_shoal_module(server shoal_history shoal_migration shoal_node)
add_shoal_module(client shoal_routing)
add_shoal_module(tools/admin shoal_client shoal_namespace)
add_shoal_module(tools/fsck shoal_admin shoal_history)
add_shoal_module(base/settings shoal_rpc PkgConfig::tomlplusplus)
add_shoal_module(base/metrics shoal_rpc PkgConfig::prometheus)
add_shoal_module(posix shoal_client)
add_shoal_module(tools/tree shoal_posix)
add_shoal_module(mount shoal_posix shoal_metrics shoal_settings PkgConfig::fuse3)
add_shoal_module(c_api shoal_posix shoal_settings)
add_shoal_module(tools/bench shoal_c_api shoal_client shoal_settings nlohmann_json::nlohmann_json)
add_shoal_module(tools/cli shoal_fsck shoal_bench shoal_config shoal_mount shoal_metrics shoal_server shoal_tree CLI11::CLI11)

include(cmake/profile.cmake)

set_source_files_properties(src/base/common/version.cc PROPERTIES COMPILE_DEFINITIONS SHOAL_VERSION="${PROJECT_VERSION}")

# The client build (cmake/client.cmake) links the same object.
add_library(shoal_main OBJECT src/tools/cli/main.cc)
# Faster than glibc's allocator and than mimalloc (journal/cpu.md). A sanitizer needs its own allocator.
if(NOT SHOAL_SANITIZER)
  target_link_libraries(shoal_main INTERFACE ${TCMALLOC_LIBRARY})
endif()
target_link_libraries(shoal_main PUBLIC shoal_cli PRIVATE shoal_warnings)
add_executable(shoal)
target_link_libraries(shoal PRIVATE shoal_main)

# A package must name a maintainer. The address is a placeholder.
set(CPACK_PACKAGE_CONTACT "The ShoalFS developers <shoalfs@example.org>")
include(cmake/library.cmake)
include(cmake/client.cmake)
include(cmake/install.cmake)
include(cmake/package.cmake)

if(SHOAL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

include(cmake/precompiled_headers.cmake)
