/*
 * Write, fence, recovery, reclaim and truncation of one sector; see model/README.md.
 *
 * A request and its response are one step of the manager that sends it. A manager may stall before
 * any step for any time, which covers its crashes and pauses, partitions and delayed requests.
 */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 2
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef RESTART_COUNT
#define RESTART_COUNT 1
#endif

#define MACHINE_COUNT 3
#define NO_NODE 255

/* The manager of epoch e opens stream e - 1. Copy c is member c % 2 of stream c / 2. */
#define COPY(stream, member) (2 * (stream) + (member))
#define LOG_NODE(copy) (((copy) / 2 + (copy) % 2) % MACHINE_COUNT)
#define HOME_NODE(home) (2 * (home))
#define SLOT(stream, index) (WRITE_COUNT * (stream) + (index))
#define MIN(a, b) (((a) < (b)) -> (a) : (b))
#define MAX(a, b) (((a) > (b)) -> (a) : (b))
#define OWN (epoch - 1)

mtype = { OPEN, SEALED };

/* The metadata store. */
byte stored_epoch;
byte boot_id[MACHINE_COUNT];
mtype stream_state[EPOCH_COUNT];
byte start_index[EPOCH_COUNT];
byte stored_end_index[EPOCH_COUNT]; /* Committed. Final once the stream is sealed. */
byte opening_boot_id[2 * EPOCH_COUNT];
byte stored_watermark[2];
byte stored_decided_version;

/* Records are immutable, so both members share their contents and differ only in length. */
byte record_version[WRITE_COUNT * EPOCH_COUNT];
byte record_committed_end[WRITE_COUNT * EPOCH_COUNT];
byte accepted_end[2 * EPOCH_COUNT];
byte durable_end[2 * EPOCH_COUNT];

/* The nodes. Fences are in memory. */
byte log_fence[MACHINE_COUNT];
byte home_fence[2];
byte home_version[2];
byte home_watermark[2];

/* The specification: the highest version that was acknowledged or returned by a read. */
byte visible_version;
byte write_count;
hidden byte i;

/* The steps below run inside Manager and use its variables. */

inline queue_record(version) {
  record_version[SLOT(OWN, sent_end)] = version;
  record_committed_end[SLOT(OWN, sent_end)] = committed_end;
  sent_end++
}

#define HAS_RESTARTED(copy) (boot_id[LOG_NODE(copy)] != opening_boot_id[copy])
#define ADMITS(copy) (log_fence[LOG_NODE(copy)] <= epoch && !HAS_RESTARTED(copy))

#ifdef BUG_ACKNOWLEDGE_BEFORE_SYNC
#define REPORTED_END(copy) accepted_end[copy]
#else
#define REPORTED_END(copy) durable_end[copy]
#endif

inline replicate_to(member) {
  if
  :: d_step {
       accepted_end[COPY(OWN, member)] < sent_end && ADMITS(COPY(OWN, member)) ->
       log_fence[LOG_NODE(COPY(OWN, member))] = epoch;
       accepted_end[COPY(OWN, member)]++
     }
  :: d_step {
       acknowledged_end[member] < REPORTED_END(COPY(OWN, member)) -> acknowledged_end[member]++
     }
  fi
}

#ifdef BUG_ACKNOWLEDGE_ONE_COPY
#define REPLICATED_END MAX(acknowledged_end[0], acknowledged_end[1])
#else
#define REPLICATED_END MIN(acknowledged_end[0], acknowledged_end[1])
#endif

inline commit_record() {
  d_step {
    committed_end < REPLICATED_END ->
    mapped_version = MAX(mapped_version, record_version[SLOT(OWN, committed_end)]);
    if
    :: is_serving ->
       /* A write is ordered after everything that was visible when it started. */
       assert(record_version[SLOT(OWN, committed_end)] > write_floor[committed_end]);
       visible_version = MAX(visible_version, mapped_version)
    :: else
    fi;
    write_floor[committed_end] = 0;
    committed_end++
  }
}

/* An open stream after another one is of an interrupted recovery, and ends at its stored index. */
#define IS_OPEN (stream_state[stream] == OPEN && !has_open_stream)

/* Fences one member, waits for its accepted writes and merges its index. */
inline fetch_index(member) {
  if
#ifndef BUG_SKIP_FENCE
  :: d_step {
       stream_state[stream] != 0 && log_fence[LOG_NODE(COPY(stream, member))] < epoch ->
       log_fence[LOG_NODE(COPY(stream, member))] = epoch
     }
#endif
  :: d_step {
       stream_state[stream] != 0 &&
#ifndef BUG_SKIP_FENCE
       log_fence[LOG_NODE(COPY(stream, member))] == epoch &&
#endif
#ifndef BUG_FENCE_IGNORES_ACCEPTED_WRITES
       accepted_end[COPY(stream, member)] == durable_end[COPY(stream, member)] &&
#endif
       !is_fetched[member] ->
       is_fetched[member] = true;
       if /* A record that is missing from a member that has not restarted is uncommitted. */
       :: IS_OPEN && !HAS_RESTARTED(COPY(stream, member)) ->
          fetched_end = (is_complete -> MIN(fetched_end, durable_end[COPY(stream, member)]) :
                         durable_end[COPY(stream, member)])
       :: IS_OPEN && HAS_RESTARTED(COPY(stream, member)) && is_complete
       :: else -> fetched_end = MAX(fetched_end, durable_end[COPY(stream, member)])
       fi;
#ifdef BUG_TRUST_RESTARTED_LOG
       is_complete = true
#else
       is_complete = is_complete || is_fetched[1 - member] ||
           (!IS_OPEN ->
            durable_end[COPY(stream, member)] >= stored_end_index[stream] :
            !HAS_RESTARTED(COPY(stream, member)))
#endif
     }
  fi
}

/* Maps the committed records of the fetched stream, and queues the others for re-logging. */
inline merge_stream() {
  if
  :: !IS_OPEN ->
     fetched_end = MIN(fetched_end, stored_end_index[stream]);
     seal_index[stream] = stored_end_index[stream]
  :: else ->
     i = (fetched_end > 0 -> record_committed_end[SLOT(stream, fetched_end - 1)] : 0);
     seal_index[stream] = MAX(i, stored_end_index[stream]);
     has_open_stream = true
  fi;
  for (i : start_index[stream] .. fetched_end - 1) {
    if
#ifndef BUG_SKIP_RELOG
    :: i >= seal_index[stream] ->
       if
       :: record_version[SLOT(stream, i)] > stored_decided_version ->
          queue_record(record_version[SLOT(stream, i)])
       :: else
       fi
#endif
    :: else -> mapped_version = MAX(mapped_version, record_version[SLOT(stream, i)])
    fi
  }
  is_fetched[0] = false;
  is_fetched[1] = false;
  is_complete = false;
  fetched_end = 0;
  stream++
}

#ifdef BUG_TRUST_ROLLED_BACK_HOME
#define IS_CURRENT(home) true
#else
#define IS_CURRENT(home) (home_watermark[home] >= watermark[home])
#endif
#ifdef BUG_SKIP_HOME_FENCE
#define HOME_ADMITS(home) IS_CURRENT(home)
#else
#define HOME_ADMITS(home) (home_fence[home] <= epoch && IS_CURRENT(home))
#endif

/*
 * A read is one step. Fences only rise, so a barrier that passes later would also have passed when
 * the read arrived, and the version that a manager returns only rises in the meantime. That holds
 * for a barrier from the gateway too, for which the read arrives at the gateway.
 */
#define CONFIRMS(member) (log_fence[LOG_NODE(COPY(OWN, member))] <= epoch)
#ifdef BUG_SKIP_READ_BARRIER
#define CAN_READ is_serving
#elif defined(BUG_BARRIER_ON_ONE_MEMBER)
#define CAN_READ (is_serving && (CONFIRMS(0) || CONFIRMS(1)))
#else
#define CAN_READ (is_serving && CONFIRMS(0) && CONFIRMS(1))
#endif

/* A recovery reclaims its copies if the logs are full. */
#ifdef BUG_RECLAIM_UNDECIDED_COPY
#define CAN_RECLAIM true
#else
#define CAN_RECLAIM (is_serving || mapped_version <= decided_version)
#endif

inline use_home(home) {
  if
  :: d_step { /* Reclaim. */
       CAN_RECLAIM && watermark[home] < mapped_version && HOME_ADMITS(home) ->
       home_fence[home] = MAX(home_fence[home], epoch);
       home_version[home] = mapped_version;
       home_watermark[home] = MAX(home_watermark[home], mapped_version);
       watermark[home] = mapped_version
     }
  :: d_step { /* Read. */
       CAN_READ && watermark[home] >= mapped_version && HOME_ADMITS(home) ->
       assert(home_version[home] >= visible_version);
       visible_version = home_version[home]
     }
  fi
}

#ifdef BUG_TRUNCATE_PAST_LOWEST_WATERMARK
#define TRUNCATION_WATERMARK MAX(watermark[0], watermark[1])
#else
#define TRUNCATION_WATERMARK MIN(watermark[0], watermark[1])
#endif

inline store_progress() {
  for (i : 0 .. OWN - 1) {
    stored_end_index[i] = seal_index[i]
  }
  stored_end_index[OWN] = committed_end;
  stored_decided_version = MAX(stored_decided_version, mapped_version);
  decided_version = (is_serving -> 0 : mapped_version)
}

inline commit_state() {
  d_step {
    stored_epoch == epoch &&
    (stored_watermark[0] < watermark[0] || stored_watermark[1] < watermark[1] ||
     stored_end_index[OWN] < committed_end) ->
    store_progress();
    for (i : 0 .. OWN) {
      do
      :: start_index[i] < stored_end_index[i] &&
         record_version[SLOT(i, start_index[i])] <= TRUNCATION_WATERMARK -> start_index[i]++
      :: else -> break
      od
    }
    stored_watermark[0] = watermark[0];
    stored_watermark[1] = watermark[1]
  }
}

proctype Manager(byte epoch) {
  byte sent_end, committed_end, acknowledged_end[2], write_floor[WRITE_COUNT];
  byte mapped_version, decided_version, watermark[2];
  byte stream, fetched_end, seal_index[EPOCH_COUNT];
  bool is_fetched[2], is_complete, has_open_stream, is_serving;

  do
  :: stream == OWN -> break
  :: d_step { /* The stream is absent or empty. */
       stream < OWN && !IS_OPEN && start_index[stream] == stored_end_index[stream] -> merge_stream()
     }
  :: fetch_index(0)
  :: fetch_index(1)
  :: d_step { is_complete -> merge_stream() }
  od;

  atomic { /* Every transaction compares the epoch. */
    stored_epoch == epoch ->
    watermark[0] = stored_watermark[0];
    watermark[1] = stored_watermark[1];
    stream_state[OWN] = OPEN;
    opening_boot_id[COPY(OWN, 0)] = boot_id[LOG_NODE(COPY(OWN, 0))];
    opening_boot_id[COPY(OWN, 1)] = boot_id[LOG_NODE(COPY(OWN, 1))]
  }

  do
  :: replicate_to(0)
  :: replicate_to(1)
  :: commit_record()
  :: d_step { /* Seal, once the re-logged records have committed. */
       !is_serving && committed_end == sent_end && stored_epoch == epoch ->
       for (i : 0 .. OWN - 1) {
         if
         :: stream_state[i] == OPEN -> stream_state[i] = SEALED
         :: else
         fi
       }
       is_serving = true;
       store_progress();
       /* The worst case: a client reads the recovered version at once. */
       visible_version = MAX(visible_version, mapped_version)
     }
  :: d_step { /* Start a write. Versions ascend by epoch and then by sequence. */
       is_serving && write_count < WRITE_COUNT ->
       write_count++;
       write_floor[sent_end] = visible_version;
       queue_record(SLOT(OWN, sent_end) + 1)
     }
  :: d_step { /* Read from memory or a log. */
       CAN_READ && mapped_version > MIN(watermark[0], watermark[1]) ->
       assert(mapped_version >= visible_version)
     }
  :: use_home(0)
  :: use_home(1)
  :: commit_state()
  od
}

/* A power cut of `node`. It loads the epoch from the metadata store before it answers again. */
inline restart_node(node, should_roll_back) {
  d_step {
    restart_count < RESTART_COUNT &&
    (!should_roll_back || damaged_node == NO_NODE || damaged_node == node) ->
    for (i : 0 .. 2 * EPOCH_COUNT - 1) {
      if
      :: LOG_NODE(i) == node ->
         durable_end[i] = (should_roll_back && durable_end[i] > 0 ->
                           durable_end[i] - 1 : durable_end[i]);
         accepted_end[i] = durable_end[i]
      :: else
      fi
    }
#ifdef BUG_FORGET_EPOCH_ON_RESTART
    log_fence[node] = 0;
#else
    log_fence[node] = stored_epoch;
#endif
    for (i : 0 .. 1) {
      if
      :: HOME_NODE(i) == node ->
         home_fence[i] = log_fence[node];
         home_version[i] = (should_roll_back -> 0 : home_version[i]);
         home_watermark[i] = (should_roll_back -> 0 : home_watermark[i])
      :: else
      fi
    }
    damaged_node = (should_roll_back -> node : damaged_node);
    boot_id[node]++;
    restart_count++
  }
}

inline sync_copy(copy) {
  d_step { durable_end[copy] < accepted_end[copy] -> durable_end[copy]++ }
}

/* The controller, the disks and the faults. */
init {
  byte restart_count;
  byte damaged_node = NO_NODE;
  do
  :: atomic { stored_epoch < EPOCH_COUNT -> stored_epoch++; run Manager(stored_epoch) }
  :: sync_copy(0)
  :: sync_copy(1)
  :: sync_copy(2)
  :: sync_copy(3)
#if EPOCH_COUNT > 2
  :: sync_copy(4)
  :: sync_copy(5)
#endif
  :: restart_node(0, false)
  :: restart_node(1, false)
  :: restart_node(2, false)
  :: restart_node(0, true)
  :: restart_node(1, true)
  :: restart_node(2, true)
  od
}
