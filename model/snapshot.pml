/* Reclaim and truncation of one unit with a snapshot, through manager crashes and torn home writes.
 * A value is the version of its write. protocol.pml covers how a record commits. */

#define WRITE_COUNT 3
#define NONE 255
#define TORN 254
#define HAS(set, version) (((set) >> (version)) & 1)
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* Durable state. */
byte logged;            /* The set of untruncated versions. */
byte home[2];
byte stored_watermark[2];
byte snapshot = NONE;
byte slot = NONE;       /* The preserved unit, once its table entry has committed. */

/* The manager's memory. */
byte committed;
byte current;           /* The version in the redirect map, or 0. */
byte retained;          /* The superseded version that the snapshot needs, or 0. */
byte watermark[2];
byte step[2];           /* Of each home's reclaim pass. */
byte target[2];
byte data[2];

#define LOWEST MIN(watermark[0], watermark[1])
#define IS_PENDING (snapshot != NONE && current > snapshot && slot == NONE)
#define VISIBLE ((current != 0 && current <= snapshot) -> current : retained)
/* A reader may use any home whose watermark has reached the record, unless its checksum fails. */
#define IS_HOME_CORRECT(h, record, value) \
  (watermark[h] < (record) || home[h] == (value) || (home[h] == TORN && (record) != 0))
#define IS_READABLE(record, value) \
  (((record) == 0 || ((record) == (value) && HAS(logged, record))) && \
   IS_HOME_CORRECT(0, record, value) && IS_HOME_CORRECT(1, record, value))

#ifdef BUG_OVERWRITE_BEFORE_PRESERVING
#define MAY_WRITE true
#else
#define MAY_WRITE (!IS_PENDING || data[h] <= snapshot)
#endif
#ifdef BUG_WATERMARK_PASSES_RETAINED_RECORD
#define MAY_RAISE_WATERMARK true
#else
#define MAY_RAISE_WATERMARK (!IS_PENDING)
#endif

inline apply(new_version) {
  if
  :: snapshot != NONE && current != 0 && current <= snapshot && new_version > snapshot ->
     retained = current
  :: else
  fi;
  current = new_version
}

active proctype manager() {
  byte version;
  do
  :: d_step { committed < WRITE_COUNT; committed++; logged = logged | (1 << committed);
              apply(committed) }
  :: d_step { snapshot == NONE; snapshot = committed }
  :: d_step { IS_PENDING; slot = (VISIBLE != 0 -> VISIBLE : home[0]) }
  :: d_step {  /* A commit, and the truncation below the oldest live record. */
       stored_watermark[0] = watermark[0];
       stored_watermark[1] = watermark[1];
       version = (current != 0 -> current : committed + 1);
#ifndef BUG_TRUNCATE_RETAINED_RECORD
       version = (retained != 0 -> retained : version);
#endif
       logged = (logged >> version) << version;
       version = 0
     }
  :: d_step {  /* A crash and the recovery. */
       current = 0; retained = 0;
       for (version : 0 .. 1) {
         watermark[version] = stored_watermark[version];
         step[version] = 0; target[version] = 0; data[version] = 0
       }
       for (version : 1 .. WRITE_COUNT) {
         if
         :: HAS(logged, version) && version > LOWEST -> apply(version)
         :: else
         fi
       }
#ifdef BUG_RECOVER_ONLY_NEWEST_RECORD
       retained = 0;
#endif
       version = 0
     }
  od
}

active [2] proctype reclaimer() {
  byte h = _pid - 1;
  do
  :: d_step { step[h] == 0 && current > watermark[h]; target[h] = committed; step[h] = 1 }
  /* The pass skips a record that has been superseded since it began. */
  :: d_step { step[h] == 1; data[h] = current; step[h] = (current <= target[h] -> 2 : 4) }
  /* A repeated read returns newer data. */
  :: d_step { step[h] == 2; data[h] = current }
  :: d_step { step[h] == 2 && MAY_WRITE; home[h] = TORN; step[h] = 3 }
  :: d_step { step[h] == 3; home[h] = data[h]; step[h] = 4 }
  :: d_step { step[h] == 4 && MAY_RAISE_WATERMARK; step[h] = 5 }
  :: d_step {
       step[h] == 5;
       watermark[h] = target[h];
       current = (current > LOWEST -> current : 0);
       retained = (retained > LOWEST -> retained : 0);
       step[h] = 0; target[h] = 0; data[h] = 0
     }
  od
}

active proctype monitor() {
  assert(IS_READABLE(current, committed) &&
         (snapshot == NONE || (slot != NONE -> slot == snapshot : IS_READABLE(VISIBLE, snapshot))))
}
