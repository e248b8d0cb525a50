pkg_check_modules(blkid REQUIRED IMPORTED_TARGET blkid)
find_library(sgutils_library sgutils2 REQUIRED)

spindown_add_module(scsi DEPENDS spindown_device spindown_posix PkgConfig::blkid ${sgutils_library})
