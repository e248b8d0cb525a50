include(GNUInstallDirs)

# The man page and the completion script derive from the binary's command tree.
add_custom_command(OUTPUT spindown.1.gz spindown.bash
  COMMAND spindown manual man-page > spindown.1
  COMMAND gzip --force --best --no-name spindown.1
  COMMAND spindown manual bash-completion > spindown.bash
  DEPENDS spindown)
add_custom_target(manuals ALL DEPENDS spindown.1.gz spindown.bash)

install(TARGETS spindown)
install(PROGRAMS spindown-enable.sh TYPE SBIN RENAME spindown-enable)
install(PROGRAMS ../scripts/demo.py TYPE BIN RENAME spindown-demo)
install(FILES spindown@.service spindown-exports.service spindown-exports.timer
        DESTINATION lib/systemd/system)
install(FILES 56-spindown.rules DESTINATION lib/udev/rules.d)
install(DIRECTORY ../integrations/spindown_cinder DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY spindown@bmc.service.d spindown@node.service.d DESTINATION lib/systemd/system)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/spindown.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/spindown.bash RENAME spindown
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES prometheus/alerts.yml cinder-spindown.filters
        DESTINATION ${CMAKE_INSTALL_DATADIR}/spindown)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(FILES ../LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY ../docs ../journal TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "spindown maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "block storage cluster that puts idle disks to sleep")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Serves replicated NBD volumes, and off-loads writes so that disks and servers can power down.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
file(STRINGS dependencies/run.txt run_dependencies REGEX "^[^#]")
list(APPEND run_dependencies adduser)
list(JOIN run_dependencies ", " CPACK_DEBIAN_PACKAGE_DEPENDS)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "dmsetup, kmod")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS cinder-volume)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
