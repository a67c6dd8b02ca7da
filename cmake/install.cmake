include(CMakePackageConfigHelpers)

# Everything that is installed.
add_custom_target(programs)
add_dependencies(programs tracksplit tracksplit_fault_shim stage_programs)
install(TARGETS tracksplit tracksplit-bench)
install(TARGETS tracksplit_fault_shim DESTINATION ${CMAKE_INSTALL_LIBDIR}/tracksplit)
install(PROGRAMS deploy/host.sh DESTINATION sbin RENAME tracksplit-host)
install(FILES deploy/systemd/tracksplit@.service DESTINATION lib/systemd/system)
install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME tracksplit.conf)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/tracksplit)
install(DIRECTORY docs DESTINATION share/doc/tracksplit)
install(DIRECTORY deploy/examples deploy/helm deploy/image deploy/monitoring deploy/nginx scenarios DESTINATION share/tracksplit)

# The client library: find_package(tracksplit), then link tracksplit::client.
# Programs may include the base layer's headers with or without "base/".
foreach(directory IN ITEMS base/core base/wire base/net protocol client)
  cmake_path(GET directory FILENAME component)
  set_target_properties(tracksplit_${component} PROPERTIES EXPORT_NAME ${component})
  install(TARGETS tracksplit_${component} EXPORT tracksplit_targets
          DESTINATION lib/tracksplit INCLUDES DESTINATION include/tracksplit include/tracksplit/base)
  install(DIRECTORY src/${directory}/ DESTINATION include/tracksplit/${directory} FILES_MATCHING PATTERN *.h)
endforeach()
target_compile_features(tracksplit_core INTERFACE cxx_std_20)
install(EXPORT tracksplit_targets FILE tracksplit-targets.cmake NAMESPACE tracksplit:: DESTINATION lib/cmake/tracksplit)
write_basic_package_version_file(tracksplit-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/tracksplit-config.cmake ${PROJECT_BINARY_DIR}/tracksplit-config-version.cmake
        DESTINATION lib/cmake/tracksplit)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Tracksplit maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed processing of live channels, merged in sync")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, fonts-noto-core, fonts-noto-cjk, fonts-noto-color-emoji, pocketsphinx-en-us, apertium-eng-spa, apertium-es-pt, apertium-fr-es, apertium-spa-ita, espeak-ng")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)
include(CPack)
