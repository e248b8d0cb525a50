#pragma once

#include "manager/state/volume.h"

namespace spindown::manager {

// Fills every field except `layout_revision`.
VolumeReport BuildVolumeReport(const Volume& volume, const VolumeState& stored_state);

}  // namespace spindown::manager
