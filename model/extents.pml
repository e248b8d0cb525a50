/*
 * Homes that hold extents: repair, migration and the return of a home; see model/README.md.
 *
 * A run has three sectors, which hold the version of their last write, or 0 for zeros. Sectors 0
 * and 1 form extent 0, and sector 2 is extent 1. Homes 0 and 1 start with both extents. Home 0 is
 * in one rack, and the others are in a second one. A home is unreachable while no step selects it,
 * so every order of outages, of failed targets and of returns is covered.
 *
 * Committed records survive until they are truncated, as protocol.pml verifies.
 */

#ifndef HOME_COUNT
#define HOME_COUNT 3
#endif
#ifndef EXTENT_COUNT
#define EXTENT_COUNT 2 /* With 1, only extent 0 is written and moved, and it can be trimmed. */
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef FAILOVER_COUNT
#define FAILOVER_COUNT 1
#endif
#ifndef ROLLBACK_COUNT
#define ROLLBACK_COUNT 0
#endif

#define LAST_VERSION (1 + WRITE_COUNT)
#define TRIM 3 /* The sectors of a record that trims extent 0. */
#define NONE 253
#define FROM_SOURCE 254
#define TORN 255

#define BIT(home_index) (1 << (home_index))
#define EXTENT_OF(sector) ((sector) / 2)
#define RECORD_EXTENT(version) (record_sectors[version] / 4)
#define RECORD_VALUE(version) (record_sectors[version] == TRIM -> 0 : version)
#define DATA(home, sector) disk_data[3 * (home) + (sector)]
#define HOLDS(home, extent) (state.extents[home] & BIT(extent))


typedef VolumeState {
  byte watermarks[HOME_COUNT];
  byte extents[HOME_COUNT]; /* A bitmap for each home. */
  byte stale_homes;         /* Their disks have a lower write stamp than this state. */
  bool is_allocated         /* Extent 0. The other one is never trimmed. */
};

/* A copy step. Without `extents` it is a reclaim pass. */
mtype = {IDLE, READING, WRITING};
typedef Step {
  mtype phase;
  byte target, source, extents, watermark;
  byte values[3]
};

byte latest[3] = 1, committed_version = 1;
byte record_sectors[LAST_VERSION + 1];
byte logged_versions; /* A bitmap. Streams are truncated independently, so it can have gaps. */

byte disk_data[3 * HOME_COUNT], disk_watermarks[HOME_COUNT];
VolumeState stored;

/* The manager's memory. */
VolumeState state;
byte mapped_versions; /* The redirect map. */
Step step;

Step deposed_step; /* Of an earlier manager. A recovery fences no home. */
byte failover_count, rollback_count;

hidden byte home_index, sector, version, newest, floor, count, racks;
byte choice; /* Zero between the actions. */

#ifdef BUG_CHECK_ONLY_WATERMARK
#define IS_OUTDATED(home) (disk_watermarks[home] < state.watermarks[home])
#else
#define IS_OUTDATED(home) (state.stale_homes & BIT(home))
#endif

inline copy_state(to, from) {
  for (home_index : 0 .. HOME_COUNT - 1) {
    to.watermarks[home_index] = from.watermarks[home_index];
    to.extents[home_index] = from.extents[home_index]
  }
  to.stale_homes = from.stale_homes;
  to.is_allocated = from.is_allocated
}

inline clear_step(cleared) {
  cleared.phase = IDLE;
  cleared.target = 0; cleared.source = 0; cleared.extents = 0; cleared.watermark = 0;
  cleared.values[0] = 0; cleared.values[1] = 0; cleared.values[2] = 0
}

/* Sets `floor` to the lowest watermark of the holders of an extent. */
inline find_floor(floor_extent) {
  floor = LAST_VERSION;
  for (home_index : 0 .. HOME_COUNT - 1) {
    if
#ifdef BUG_TRUNCATE_PAST_LOST_HOLDER
    :: home_index != 1 && HOLDS(home_index, floor_extent) && state.watermarks[home_index] < floor ->
#else
    :: HOLDS(home_index, floor_extent) && state.watermarks[home_index] < floor ->
#endif
      floor = state.watermarks[home_index]
    :: else
    fi
  }
#ifndef BUG_COPY_WITHOUT_PIN
  /* The target of a step counts as a holder. */
  floor = (step.extents & BIT(floor_extent) && step.watermark < floor -> step.watermark : floor)
#endif
}

/* Sets `newest` to the version of the entry of `sector` in the redirect map, or to 0. */
inline find_entry() {
  newest = 0;
  for (version : 2 .. LAST_VERSION) {
    newest = (mapped_versions & BIT(version) && record_sectors[version] & BIT(sector)
              -> version : newest)
  }
}

inline erase_reclaimed_entries() {
  for (version : 2 .. LAST_VERSION) {
    find_floor(RECORD_EXTENT(version));
    mapped_versions = (version <= floor -> mapped_versions & ~BIT(version) : mapped_versions)
  }
}

/* Every source that a read may select is current, and two racks hold each extent. */
inline check_invariants() {
  assert((mapped_versions & ~logged_versions) == 0);
  for (sector : 0 .. 2) {
    find_entry();
    assert(newest == 0 || RECORD_VALUE(newest) == latest[sector]);
    assert(sector == 2 || state.is_allocated || latest[sector] == 0);
    racks = 0;
    for (home_index : 0 .. HOME_COUNT - 1) {
      if
      :: HOLDS(home_index, EXTENT_OF(sector)) ->
        racks = racks | (home_index == 0 -> 1 : 2);
        assert(IS_OUTDATED(home_index) || newest > state.watermarks[home_index] ||
               DATA(home_index, sector) == latest[sector])
      :: else
      fi
    }
    assert(racks == 3)
  }
}

inline write_record(sectors) {
  committed_version++;
  record_sectors[committed_version] = sectors;
  logged_versions = logged_versions | BIT(committed_version);
  mapped_versions = mapped_versions | BIT(committed_version);
  for (sector : 0 .. 2) {
    latest[sector] = (sectors & BIT(sector) -> RECORD_VALUE(committed_version) : latest[sector])
  }
  state.is_allocated = (sectors == 4 -> state.is_allocated : sectors != TRIM)
}

/* A request of the current epoch fences the deposed manager on that home. */
inline fence_home(home) {
#ifndef BUG_SKIP_HOME_FENCE
  if
  :: deposed_step.phase == WRITING && deposed_step.target == home -> clear_step(deposed_step)
  :: else
  fi
#else
  skip
#endif
}

#define IS_PENDING(home, watermark) (newest > state.watermarks[home] && newest <= watermark)

/* Requires the target, the source, the extents and the watermark. */
inline plan_step() {
  for (sector : 0 .. 2) {
    find_entry();
    if
    :: HOLDS(step.target, EXTENT_OF(sector)) ->
#ifdef BUG_COPY_WITHOUT_PASS
      newest = (step.extents -> 0 : newest);
#endif
      step.values[sector] = (IS_PENDING(step.target, step.watermark) -> RECORD_VALUE(newest) : NONE)
    :: step.extents & BIT(EXTENT_OF(sector)) ->
      if
      :: sector < 2 && !state.is_allocated ->
#ifdef BUG_GAIN_UNALLOCATED_WITHOUT_ZEROS
        step.values[sector] = NONE
#else
        step.values[sector] = 0
#endif
#ifndef BUG_COPY_WITHOUT_LOGGED_RANGES
      :: (sector == 2 || state.is_allocated) && IS_PENDING(step.source, step.watermark) ->
        step.values[sector] = RECORD_VALUE(newest)
#endif
      :: else -> step.values[sector] = FROM_SOURCE
      fi
    :: else -> step.values[sector] = NONE
    fi
  }
  step.phase = READING
}

inline write_step(written, is_torn) {
  for (sector : 0 .. 2) {
    if
    :: written.values[sector] != NONE ->
      DATA(written.target, sector) = (is_torn -> TORN : written.values[sector])
    :: else
    fi
  }
#ifdef BUG_CHECK_ONLY_WATERMARK
  if
  :: !is_torn && written.watermark > disk_watermarks[written.target] ->
    disk_watermarks[written.target] = written.watermark
  :: else
  fi
#endif
}

inline select_home(home) {
  if
  :: home = 0
  :: home = 1
  :: home = 2
#if HOME_COUNT > 3
  :: home = 3
#endif
  fi
}

inline begin_step() {
  select_home(step.target);
  select_home(step.source);
  if
  :: step.extents = 0; step.source = 0
  :: step.extents = 1
  :: EXTENT_COUNT > 1 -> step.extents = 2
  fi;
  select(choice : 1 .. committed_version);
  step.watermark = choice;
  skip;
  d_step {
    floor = 0;
#ifndef BUG_WATERMARK_BELOW_FLOOR
    /* The floor before this step's pin. */
    count = step.extents; step.extents = 0;
    if
    :: count -> find_floor(count - 1)
    :: else
    fi;
    step.extents = count;
#endif
    if
    :: step.target != 0 && !IS_OUTDATED(step.target) && step.watermark >= floor &&
       step.watermark >= state.watermarks[step.target] &&
       (step.extents & state.extents[step.target]) == 0 &&
       (step.extents -> state.extents[step.source] & step.extents
                      : state.extents[step.target] && step.watermark > state.watermarks[step.target]) ->
      plan_step()
    :: else -> clear_step(step)
    fi
  }
}

/* The read fails for a rolled-back source, and for a sector that fails its checksum. */
inline read_source() {
  step.phase = WRITING;
  for (sector : 0 .. 2) {
    if
    :: step.values[sector] == FROM_SOURCE ->
      step.values[sector] = DATA(step.source, sector);
#ifdef BUG_TRUST_ROLLED_BACK_SOURCE
      step.phase = (step.values[sector] == TORN -> IDLE : step.phase)
#else
      step.phase = (step.values[sector] == TORN || IS_OUTDATED(step.source) -> IDLE : step.phase)
#endif
    :: else
    fi
  }
  step.source = 0;
  if
  :: step.phase == IDLE -> clear_step(step)
  :: else
  fi
}

inline complete_step() {
  state.extents[step.target] = state.extents[step.target] | step.extents;
  state.watermarks[step.target] = step.watermark;
  clear_step(step)
}

/* A whole pass, concurrent with a step for another home. */
inline run_pass(home) {
  fence_home(home);
  for (sector : 0 .. 2) {
    find_entry();
    if
    :: HOLDS(home, EXTENT_OF(sector)) && IS_PENDING(home, committed_version) ->
      DATA(home, sector) = RECORD_VALUE(newest)
    :: else
    fi
  }
#ifdef BUG_CHECK_ONLY_WATERMARK
  disk_watermarks[home] = committed_version;
#endif
  state.watermarks[home] = committed_version
}

/* One commit clears the bit. Only then may the manager truncate, or overwrite the extent. */
inline release_extent(home, released) {
  count = 0;
  racks = 0;
  for (home_index : 0 .. HOME_COUNT - 1) {
    if
    :: home_index != home && HOLDS(home_index, released) -> count++; racks = racks | (home_index == 0 -> 1 : 2)
    :: else
    fi
  }
  if
#ifdef BUG_RELEASE_INTO_ONE_RACK
  :: count >= 2 &&
#else
  :: racks == 3 &&
#endif
     !(step.phase != IDLE && (step.target == home || step.source == home)) ->
    state.extents[home] = state.extents[home] & ~BIT(released);
#ifndef BUG_RELEASE_WITHOUT_COMMIT
    copy_state(stored, state)
#endif
  :: else
  fi
}

inline recover() {
  failover_count++;
  if
  :: step.phase == WRITING ->
    deposed_step.phase = WRITING;
    deposed_step.target = step.target;
    deposed_step.watermark = step.watermark;
    for (sector : 0 .. 2) { deposed_step.values[sector] = step.values[sector] }
  :: else
  fi;
  clear_step(step);
  copy_state(state, stored);
  mapped_versions = logged_versions;
  erase_reclaimed_entries();
  for (version : 2 .. LAST_VERSION) {
    if
    :: mapped_versions & BIT(version) && RECORD_EXTENT(version) == 0 ->
      state.is_allocated = record_sectors[version] != TRIM
    :: else
    fi
  }
}

/* Merges equivalent states. An extent that a home does not hold has arbitrary contents. */
inline discard_unused_state() {
  if
  :: failover_count == FAILOVER_COUNT -> copy_state(stored, state); logged_versions = mapped_versions
  :: else
  fi;
  for (home_index : 0 .. HOME_COUNT - 1) {
    for (sector : 0 .. 2) {
      if
      :: ((state.extents[home_index] | stored.extents[home_index]) & BIT(EXTENT_OF(sector))) == 0 ->
        DATA(home_index, sector) = TORN
      :: else
      fi
    }
  }
}

active proctype manager() {
  d_step {
    for (home_index : 0 .. 1) {
      state.extents[home_index] = 3;
      state.watermarks[home_index] = 1;
      disk_watermarks[home_index] = 1;
      for (sector : 0 .. 2) { DATA(home_index, sector) = 1 }
    }
    state.is_allocated = true;
    copy_state(stored, state);
    clear_step(step);
    clear_step(deposed_step)
  }
  skip;
  do
  :: atomic {
      if
      :: committed_version < LAST_VERSION ->
        if
        :: choice = 1
        :: choice = (EXTENT_COUNT == 1 -> TRIM : 4)
        fi;
        skip;
        d_step { write_record(choice); skip }
      :: step.phase == IDLE -> begin_step()
      :: d_step { step.phase == READING -> read_source() }
      :: d_step {
          step.phase == WRITING ->
          fence_home(step.target); write_step(step, false); complete_step()
        }
      /* A power cut of the target tears the step. */
      :: d_step {
          step.phase == WRITING -> fence_home(step.target); write_step(step, true); clear_step(step)
        }
      /* The target acknowledges the step, and is then rolled back to the time before it. */
      :: d_step {
          step.phase == WRITING && rollback_count < ROLLBACK_COUNT ->
          rollback_count++;
          fence_home(step.target);
          state.stale_homes = state.stale_homes | BIT(step.target);
          complete_step()
        }
      :: d_step { deposed_step.phase == WRITING -> write_step(deposed_step, false); clear_step(deposed_step) }
      :: d_step { deposed_step.phase == WRITING -> write_step(deposed_step, true); clear_step(deposed_step) }
      :: select_home(choice); skip;
        d_step {
          if
          :: state.extents[choice] && !IS_OUTDATED(choice) &&
             state.watermarks[choice] < committed_version &&
             (step.phase == IDLE || step.target != choice) -> run_pass(choice)
          :: else
          fi
        }
      :: select_home(choice); skip; d_step { release_extent(choice, 0) }
      :: EXTENT_COUNT > 1 -> select_home(choice); skip; d_step { release_extent(choice, 1) }
      /* A commit, after which one of the records outside the map may be truncated. */
      :: select(choice : 1 .. LAST_VERSION); skip;
        d_step {
          copy_state(stored, state);
          logged_versions = logged_versions & (mapped_versions | ~BIT(choice))
        }
      :: d_step { failover_count < FAILOVER_COUNT -> recover(); skip }
      fi;
      choice = 0;
      d_step {
        erase_reclaimed_entries();
        check_invariants();
        discard_unused_state();
        skip
      }
    }
  od
}
