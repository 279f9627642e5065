# What `cmake --install` and the package install. No installed file contains the prefix, so --prefix works.
install(TARGETS shoal libshoal RUNTIME DESTINATION bin LIBRARY DESTINATION lib)
install(DIRECTORY include/shoal DESTINATION include)
configure_file(packaging/shoal.pc.in shoal.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/shoal.pc DESTINATION lib/pkgconfig)

install(PROGRAMS packaging/mount.shoal DESTINATION sbin)
# A remount without an fstab line takes the type from the kernel.
install(PROGRAMS packaging/mount.shoal DESTINATION sbin RENAME mount.fuse.shoal)
install(PROGRAMS packaging/mount.shoal DESTINATION sbin RENAME mount.fuseblk.shoal)
install(PROGRAMS packaging/configure-updatedb DESTINATION share/shoal)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME shoal.conf)
install(FILES packaging/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME shoal.conf)

# Not under share/doc, which minimal systems exclude.
install(DIRECTORY examples/ packaging/configuration/ DESTINATION share/shoal/examples)
install(DIRECTORY packaging/monitoring DESTINATION share/shoal)
install(DIRECTORY docs/ DESTINATION share/doc/shoalfs)
install(FILES packaging/copyright DESTINATION share/doc/shoalfs)
configure_file(cmake/install_documents.cmake.in install_documents.cmake @ONLY)
install(SCRIPT ${PROJECT_BINARY_DIR}/install_documents.cmake)
