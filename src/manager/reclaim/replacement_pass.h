#pragma once

#include "manager/reclaim/home_writer.h"

namespace spindown::manager {

// Writes the pending data up to `new_watermark` to a replacement home, and raises its durable
// watermark. A unit that is not valid yet is written whole. A valid one gets only its pending
// sectors, because no log would cover the others if the write tore.
Task<Result<>> WriteReplacementPass(const VolumeCopies& copies, const Run& run, HomeWriter& writer,
                                    Version new_watermark);

}  // namespace spindown::manager
