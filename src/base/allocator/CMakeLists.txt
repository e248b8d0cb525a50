# Linking this module replaces the global operator new, except under AddressSanitizer.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize=")
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
endif()
spindown_add_module(allocator DEPENDS ${MIMALLOC_LIBRARY})
