/*
 * A replacement home, the bypass of the lost home, and its catch-up; see model/README.md.
 *
 * One checksum unit has two sectors, which hold the version of their last write. The surviving
 * home and the logs together have the latest versions, as protocol.pml verifies.
 */

#define LAST_VERSION 4
#define TORN 255

byte latest[2] = 1, committed_version = 1;
byte truncated_version = 1; /* Only higher versions can be read from a log. */

/* The disks. An unwritten unit reads as 0. */
byte original[2] = 1, replacement[2];
bool is_unit_written;

/* The metadata store. */
byte original_watermark = 1, replacement_watermark = 1;
bool is_bypassed, is_replacement_readable;

#define IS_LOGGED(sector, watermark) (latest[sector] > watermark && latest[sector] > truncated_version)
#define IS_CURRENT(home, watermark, sector) \
  (IS_LOGGED(sector, watermark) || home[sector] == latest[sector])
#define IS_PENDING(sector) (latest[sector] > replacement_watermark)

inline check_sector(sector) {
  assert(is_bypassed || IS_CURRENT(original, original_watermark, sector));
  assert(!is_replacement_readable || IS_CURRENT(replacement, replacement_watermark, sector));
  /* The run survives the destruction of the surviving home. */
  assert(!is_bypassed || (is_unit_written -> IS_CURRENT(replacement, replacement_watermark, sector)
                                           : IS_CURRENT(original, truncated_version, sector)))
}

inline write_sector(sector, value) {
  if
#if defined(BUG_FILL_PART_OF_A_UNIT)
  :: IS_PENDING(sector) ->
#elif defined(BUG_REWRITE_VALID_UNIT)
  :: true ->
#else
  :: IS_PENDING(sector) || !is_unit_written ->
#endif
    replacement[sector] = value
  :: else
  fi
}

active proctype manager() {
  do
  :: atomic {
      if
      :: committed_version < LAST_VERSION -> committed_version++; latest[0] = committed_version
      :: committed_version < LAST_VERSION -> committed_version++; latest[1] = committed_version
      /* A reclaim pass. */
      :: IS_PENDING(0) || IS_PENDING(1) ->
        write_sector(0, latest[0]);
        write_sector(1, latest[1]);
        is_unit_written = true;
        replacement_watermark = committed_version
      /* A power cut tears a pass. An unwritten unit stays unwritten. */
      :: is_unit_written && (IS_PENDING(0) || IS_PENDING(1)) ->
        write_sector(0, TORN);
        write_sector(1, TORN)
      /* The copy skips a valid unit. */
      :: !is_unit_written ->
        replacement[0] = latest[0];
        replacement[1] = latest[1];
        is_unit_written = true
      :: is_unit_written -> is_replacement_readable = true
      :: !is_bypassed && replacement_watermark > original_watermark -> is_bypassed = true
#ifdef BUG_TRUNCATE_PAST_READABLE_HOME
      :: truncated_version = replacement_watermark
#else
      :: is_bypassed -> truncated_version = replacement_watermark
#endif
      /* The catch-up. */
      :: is_bypassed && !is_replacement_readable ->
        if
        :: is_unit_written ->
          original[0] = (IS_PENDING(0) -> latest[0] : replacement[0]);
          original[1] = (IS_PENDING(1) -> latest[1] : replacement[1])
        :: else
        fi;
        original_watermark = truncated_version;
        is_bypassed = false
      fi;
      check_sector(0);
      check_sector(1)
    }
  od
}
