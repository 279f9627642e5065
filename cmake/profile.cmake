# Profile-guided optimization of the modules that a storage server runs (journal/profile-guided-optimization.md).
# It is off by default because it takes two builds and a training run. scripts/build-optimized.sh uses it.
set(SHOAL_PROFILE "" CACHE STRING "generate, or the path of a .profdata file")
if(NOT SHOAL_PROFILE)
  return()
elseif(SHOAL_PROFILE STREQUAL generate)
  set(profile_compile_options -fprofile-generate)
  set(profile_link_options -fprofile-generate)
else()
  set(profile_compile_options -fprofile-use=${SHOAL_PROFILE} -flto=thin -fsplit-machine-functions -Wno-backend-plugin)
  set(profile_link_options -flto=thin -fsplit-machine-functions -Wl,-z,keep-text-section-prefix)
endif()

# Code that the training does not run is optimized for size, so the modules of the client and the mount are left out.
foreach(module proto common runtime rpc protocol storage raft routing namespace migration history node server)
  target_compile_options(shoal_${module} PRIVATE ${profile_compile_options})
  target_link_options(shoal_${module} INTERFACE ${profile_link_options})
endforeach()
