# What `cmake --install` and the packages install. No installed file contains the prefix, so --prefix works.
# package_options.cmake.in selects the components of each package. `cmake --install` installs the first three.

# common: in every package.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME common)
install(PROGRAMS packaging/mount.shoal DESTINATION sbin)
# A remount without an fstab line takes the type from the kernel.
install(PROGRAMS packaging/mount.shoal DESTINATION sbin RENAME mount.fuse.shoal)
install(PROGRAMS packaging/mount.shoal DESTINATION sbin RENAME mount.fuseblk.shoal)
install(PROGRAMS packaging/shoal-backup-project DESTINATION bin)
install(PROGRAMS packaging/configure-updatedb DESTINATION share/shoal)
# Not under share/doc, which minimal systems exclude.
install(DIRECTORY examples/ packaging/configuration/ DESTINATION share/shoal/examples)
install(DIRECTORY packaging/monitoring DESTINATION share/shoal)
install(DIRECTORY docs/ DESTINATION share/doc/shoalfs)
install(FILES packaging/copyright DESTINATION share/doc/shoalfs)
configure_file(cmake/install_documents.cmake.in install_documents.cmake @ONLY)
install(SCRIPT ${PROJECT_BINARY_DIR}/install_documents.cmake)

# library: in both Debian packages.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME library)
install(TARGETS libshoal LIBRARY DESTINATION lib)
install(DIRECTORY include/shoal DESTINATION include)
configure_file(packaging/shoal.pc.in shoal.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/shoal.pc DESTINATION lib/pkgconfig)

# server: only in the package shoalfs.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME server)
install(TARGETS shoal RUNTIME DESTINATION bin)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME shoal.conf)
install(FILES packaging/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME shoal.conf)

# client: only in the package shoalfs-client.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME client)
install(TARGETS client_executable RUNTIME DESTINATION bin EXCLUDE_FROM_ALL)
install(DIRECTORY DESTINATION /etc/shoal EXCLUDE_FROM_ALL)
install(FILES packaging/copyright DESTINATION share/doc/shoalfs-client EXCLUDE_FROM_ALL)

# archive: only in the client archive.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME archive)
install(TARGETS archive_launcher RUNTIME DESTINATION bin EXCLUDE_FROM_ALL)
install(TARGETS client_executable RUNTIME DESTINATION libexec/shoal EXCLUDE_FROM_ALL)
install(FILES packaging/archive/launcher.c DESTINATION share/doc/shoalfs/licenses EXCLUDE_FROM_ALL)
install(CODE "execute_process(COMMAND \"${PROJECT_SOURCE_DIR}/packaging/archive/bundle-libraries.sh\"
                              \"\${CMAKE_INSTALL_PREFIX}\" COMMAND_ERROR_IS_FATAL ANY)" EXCLUDE_FROM_ALL)
