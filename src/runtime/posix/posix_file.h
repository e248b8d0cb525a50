#pragma once

#include <memory>
#include <string>

#include "runtime/posix/file_descriptor.h"
#include "runtime/posix/io_ring.h"
#include "runtime/storage.h"

namespace spindown {

// Returns a File whose concurrent modifications share one fdatasync. After a failed sync the page
// cache may differ from the device, so every later operation fails too. A sync also fails once
// `path` no longer names the file. `ring` must outlive the file.
std::unique_ptr<File> CreatePosixFile(IoRing& ring, FileDescriptor descriptor, std::string path);

}  // namespace spindown
