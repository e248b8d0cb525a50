#pragma once

#include <memory>
#include <string>

#include "block_load/block_target.h"
#include "runtime/posix/event_loop.h"

namespace spindown {

// Opens an image of the pool "rbd" in the Ceph cluster whose configuration file is $CEPH_CONF. The
// target must have no request in flight when it is destroyed.
Result<std::unique_ptr<BlockTarget>> OpenRbdTarget(EventLoop& loop, const std::string& image_name);

}  // namespace spindown
