/*
 * Striping and hedging over two streams, with reclaim and truncation; see model/README.md.
 *
 * Each version writes another sector of one run. A stream lists the records that are durable on both
 * of its members, all of which a recovery finds, as protocol.pml verifies.
 */

#define VERSION_COUNT 4
#define STREAM_COUNT 2

/* A location is a stream and an index. 0 means none. */
#define LOCATION(stream, index) (VERSION_COUNT * (stream) + (index) + 1)
#define MASK(version) (1 << (version))

/* The logs and the homes. */
byte record_version[VERSION_COUNT * STREAM_COUNT + 1];
byte end_index[STREAM_COUNT];
byte logged_versions[STREAM_COUNT]; /* A bit mask, like home_versions. */
byte home_versions;

/* The manager. A version is acknowledged when it commits. */
byte location[VERSION_COUNT + 1]; /* Of the first durable copy. */
byte committed_versions, highest_committed_version, watermark;

/* The metadata store. */
byte start_index[STREAM_COUNT];
byte stored_watermark;

hidden byte stream, record_index, version, recovered_versions;

#ifdef BUG_COMMIT_OUT_OF_ORDER
#define CAN_COMMIT(version) (location[version] != 0)
#else
#define CAN_COMMIT(version) (location[version] != 0 && version == highest_committed_version + 1)
#endif

#ifdef BUG_TRUNCATE_EARLY_RECORD
#define IS_LIVE(version) (version > watermark && version <= highest_committed_version)
#else
#define IS_LIVE(version) (version > watermark)
#endif

inline append_record(target) {
  d_step {
    !(logged_versions[target] & MASK(own_version)) ->
    logged_versions[target] = logged_versions[target] | MASK(own_version);
    record_version[LOCATION(target, end_index[target])] = own_version;
    if
    :: location[own_version] == 0 -> location[own_version] = LOCATION(target, end_index[target])
    :: else
    fi;
    end_index[target]++
  }
}

/* A record reaches either stream or both, in any order relative to the others. */
active [VERSION_COUNT] proctype Write() {
  byte own_version = _pid + 1;
  do
  :: append_record(0)
  :: append_record(1)
  :: d_step {
       CAN_COMMIT(own_version) ->
       committed_versions = committed_versions | MASK(own_version);
       highest_committed_version =
           (own_version > highest_committed_version -> own_version : highest_committed_version)
     }
  od
}

inline truncate_streams() {
  stored_watermark = watermark;
  for (stream : 0 .. STREAM_COUNT - 1) {
    for (record_index : start_index[stream] .. end_index[stream] - 1) {
      version = record_version[LOCATION(stream, record_index)];
      if
      :: IS_LIVE(version) && location[version] == LOCATION(stream, record_index) -> break
      :: else -> start_index[stream]++
      fi
    }
  }
  skip
}

/* A recovery ignores the records at or below the stored watermark. */
inline check_recovery() {
  recovered_versions = home_versions;
  for (stream : 0 .. STREAM_COUNT - 1) {
    for (record_index : start_index[stream] .. end_index[stream] - 1) {
      version = record_version[LOCATION(stream, record_index)];
      recovered_versions = recovered_versions | (version > stored_watermark -> MASK(version) : 0)
    }
  }
  assert((committed_versions & recovered_versions) == committed_versions)
}

active proctype Manager() {
  do
  :: d_step { /* A reclaim pass. */
       watermark < highest_committed_version ->
       home_versions = home_versions | (committed_versions & ~(MASK(watermark + 1) - 1));
       watermark = highest_committed_version
     }
  :: d_step { truncate_streams() }
  :: d_step { check_recovery() }
  od
}
