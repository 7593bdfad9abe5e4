/*
 * Reconfigurations, fills and releases with one faulty disk, for Spin. scripts/check-model explores
 * every state, and then removes one rule at a time.
 *
 * One client writes increasing values to one block, which starts with the acknowledged value 1 at
 * version 1. Each of three disks has a process. A fourth process can start from an image of
 * FAULTY_DISK that was taken at any earlier time. That is a rollback if the original takes no further
 * step, and otherwise a duplicated store: peers reach either process, and the controller hears the
 * one that registered last. FAULTY_DISK can also be recorded as lost at any time.
 *
 * Heartbeats record no position, which is the worst case. A tail has at most one entry. Except for a
 * primary's append, a change is durable at once: acknowledgement.pml covers the syncs.
 *
 * RESTART_PROOF adds the rejected design of journal/decisions/restart-proofs.md, and each PROOF_
 * option one of the repairs that it would need. With all of them, it stands for a false vouch that
 * loses a committed write, but no acknowledged one.
 *
 * RESUME_SWAP and RESUME_MOVE add the rejected designs in which a healthy pair serves while its
 * commit is uncertain: with the same members, or with a new one.
 */

#ifndef FAULTY_DISK
#define FAULTY_DISK 1
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef GRANT_COUNT
#define GRANT_COUNT 2
#endif
#ifndef FILL_COUNT
#define FILL_COUNT 1
#endif
#ifndef RELEASE_COUNT
#define RELEASE_COUNT 1
#endif
/* In addition to the start of the image. */
#ifndef RESTART_COUNT
#define RESTART_COUNT 0
#endif

#ifdef RESUME_SWAP
#define RESUMES_WITH_MEMBER true
#else
#define RESUMES_WITH_MEMBER false
#endif

#define DISK_COUNT 3
/* The process of disk N is N. */
#define IMAGE 3
#define PROCESS_COUNT 4
#define GET_DISK(process) (process == IMAGE -> FAULTY_DISK : process)

/* A set of sequences has bit N - 1 for sequence N. */
#define GET_HISTORY(sequence) ((1 << (sequence)) - 1)
#define ALL_SEQUENCES 255

mtype = { NO_ROLE, PRIMARY, BUDDY, PROPOSER };

/* REMOVED_RULE may name one of these. */
mtype = {
  RESTARTED_MEMBER_WAITS, SHORTER_LOG_IS_REFUSED, LOG_END_IS_CHECKED, FILL_RECORDS_POSITION,
  REPLACED_PROCESS_IS_FENCED, REPLACED_COVERAGE_IS_CUT, INCOMPLETE_PRIMARY_WAITS,
  CANDIDATE_APPLIES_TAIL, SOURCE_APPLIES_TAIL, RELEASE_NEEDS_TWO_COPIES, RELEASE_IS_FENCED,
  RELEASE_VOIDS_GRANT, RELEASE_VOIDS_FILL, PREPARE_NAMES_PROCESS,
  /* These matter only after a false vouch. */
  CHECK_COUNTS_FILLS, SHORT_MEMBER_REFUSES_FILL, VIEW_FENCES_PREPARES,
  /* These have no counterexample within the bounds of scripts/check-model. */
  COMMIT_RECORDS_POSITIONS, RESTART_VOIDS_GRANT, SOURCE_IS_FENCED
};
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define HAS_RULE(rule) (REMOVED_RULE != rule)

typedef Store {
  byte promise;          /* Also the epoch of the role. */
  byte watermark;
  byte tail_value;       /* Of the entry above the watermark, or 0. */
  byte version;
  byte value;
  byte fill_fence;
  byte fill_watermark;   /* With RESTART_PROOF: the highest watermark of a chunk's source. */
  byte fill_progress     /* The sequences of the last fill, which a later fill does not repeat. */
}

typedef Process {
  mtype role = NO_ROLE;
  bit is_restarted;      /* It has been in no committed configuration. */
  bit can_serve;         /* It is a primary whose view says that it is complete. */
  bit is_outdated;       /* The controller has recorded a position that its store lacks. */
  byte view_epoch;       /* With RESTART_PROOF: of the view that precedes a check. */
  bit is_proven
}

typedef Prepare {
  byte epoch;            /* 0 unless it is in flight. */
  byte candidate_process;
  byte start_sequence;
  byte keep_through;
  byte tail_value;
  bit is_other_member;
  bit is_proposer_restarted
}

/* The controller's record of a disk and of its copy. */
typedef Record {
  byte process;
  byte coverage;
  byte keep_through;
  byte watermark_limit;  /* 0 unless the copy is unverified. */
  byte epoch_coverage;   /* With RESTART_PROOF: what fills have added in the current epoch. */
  bit is_lost
}

typedef Grant {
  byte epoch;            /* 0 unless it can commit. */
  byte proposer;
  byte candidate;
  byte start_sequence;
  byte watermark_limit;
  bit is_accepted
}

typedef Fill {
  byte number;
  byte source_process;
  byte target;
  byte sequences;
  byte keep_through;
  byte version;          /* Of the block in the chunk, or 0 if the source skipped it. */
  byte value;
  byte source_watermark;
  bit is_order_in_flight;
  bit is_chunk_in_flight;
  bit is_valid           /* The controller would record its result. */
}

Store stores[PROCESS_COUNT];
Process processes[PROCESS_COUNT];
Prepare prepares[PROCESS_COUNT];  /* By proposer. */
Record records[DISK_COUNT];
Grant grant;
Fill fill;
byte release_number;              /* 0 unless a release is in flight. */
byte release_process;

byte last_number = 1;
byte epoch = 1;
byte primary = 0;
byte buddy = 1;
byte start_sequence = 1;

byte written_value = 1;
byte write_epoch;                 /* 0 unless the client awaits the reply. */
byte reply_sequence;              /* 0 unless the reply is in flight. */
bit is_write_deposed;             /* Its epoch was not current at any time of the request. */
byte acknowledged_value = 1;

/* With RESTART_PROOF. */
byte acknowledged_sequence = 1;
byte proven_epoch;
byte lowest_fill_number;

bit has_image;
bit is_image_started;
byte grant_count;
byte fill_count;
byte release_count;
byte restart_count;
hidden byte loop_index;

#define SELF processes[self]
#define STORE stores[self]
#define DISK GET_DISK(self)
#define TWIN (self == IMAGE -> FAULTY_DISK : IMAGE)
#define IS_RUNNING(process) (process != IMAGE || is_image_started)
#define IS_REGISTERED (records[DISK].process == self && !records[DISK].is_lost)
#define IS_MEMBER(disk) (disk == primary || disk == buddy)
#define GET_PARTNER(disk) (disk == primary -> buddy : primary)
#define IS_USABLE(disk) (!records[disk].is_lost && records[disk].watermark_limit == 0)
#define IS_INTACT(disk) (disk != FAULTY_DISK || !(is_image_started || records[disk].is_lost))
#define GET_LOG_END(process) (stores[process].watermark + (stores[process].tail_value != 0))
#define GET_OTHER_COVERAGE(disk, offset) records[(disk + offset) % DISK_COUNT].coverage

inline apply_tail() {
  STORE.watermark++;
  if
  :: STORE.version < STORE.watermark ->
     STORE.version = STORE.watermark;
     STORE.value = STORE.tail_value
  :: else
  fi;
  STORE.tail_value = 0
}

inline apply_tail_if(condition) {
  if
  :: STORE.tail_value != 0 && condition -> apply_tail()
  :: else
  fi
}

inline set_role(next_role) {
  SELF.role = next_role;
  SELF.can_serve = false
}

/* The inlines that end something reset its fields, so that equivalent states are equal. */
inline end_grant() {
  grant.epoch = 0; grant.proposer = 0; grant.candidate = 0; grant.start_sequence = 0;
  grant.watermark_limit = 0; grant.is_accepted = false
}

inline end_write() {
  write_epoch = 0; reply_sequence = 0; is_write_deposed = false
}

inline reset_fill_if_ended() {
  if
  :: !fill.is_order_in_flight && !fill.is_chunk_in_flight && !fill.is_valid ->
     fill.number = 0; fill.source_process = 0; fill.target = 0; fill.sequences = 0
  :: else
  fi
}

inline void_grant_if(condition) {
  if
  :: condition -> end_grant()
  :: else
  fi
}

inline void_fill_if(condition) {
  fill.is_valid = fill.is_valid && !(condition);
  reset_fill_if_ended()
}

#define IS_IN_GRANT(disk) (grant.proposer == disk || grant.candidate == disk)
#define IS_IN_FILL(disk) (fill.target == disk || GET_DISK(fill.source_process) == disk)

/* ---- Writes and reads ---- */

#define IS_PAIRED(other) \
  (SELF.can_serve && processes[other].role == BUDDY && stores[other].promise == STORE.promise)

/* `self` is the primary, and `other` the buddy. */
inline run_pair(other) {
  if
  :: d_step {
       IS_PAIRED(other) && STORE.tail_value != 0 && stores[other].tail_value == 0 ->
       stores[other].tail_value = STORE.tail_value
     }
  :: d_step {
       IS_PAIRED(other) && STORE.tail_value != 0 && GET_LOG_END(other) == GET_LOG_END(self) ->
       if
       :: write_epoch == STORE.promise -> reply_sequence = GET_LOG_END(self)
       :: else
       fi;
       apply_tail()
     }
  :: d_step {
       IS_PAIRED(other) && STORE.tail_value == 0 && STORE.promise > proven_epoch &&
       STORE.value < acknowledged_value ->
       assert(STORE.value >= acknowledged_value)
     }
  :: d_step {
       SELF.role == BUDDY && processes[other].role == PRIMARY &&
       stores[other].promise == STORE.promise && STORE.watermark < stores[other].watermark ->
       apply_tail_if(true)
     }
  fi
}

/* ---- Reconfigurations ---- */

/* An operator vouches only for a disk that is current. */
#define IS_VOUCHED IS_INTACT(DISK)
#define MAY_REPLACE_PARTNER \
  (!SELF.is_restarted || records[GET_PARTNER(DISK)].is_lost || IS_VOUCHED || SELF.is_proven || \
   !HAS_RULE(RESTARTED_MEMBER_WAITS))
#define PREPARE prepares[self]

/* The grant, the proposer's promise and its prepare. */
inline propose(disk) {
  d_step {
    grant_count < GRANT_COUNT && IS_MEMBER(DISK) && STORE.promise >= epoch &&
    (IS_REGISTERED || (IS_RUNNING(self) && !HAS_RULE(REPLACED_PROCESS_IS_FENCED))) &&
    IS_USABLE(disk) && (IS_MEMBER(disk) || MAY_REPLACE_PARTNER) ->
    grant_count++;
    last_number++;
    set_role(PROPOSER);
    STORE.promise = last_number;
    grant.epoch = last_number;
    grant.proposer = DISK;
    grant.candidate = disk;
    grant.start_sequence = STORE.watermark;
    grant.watermark_limit = (SELF.is_restarted && !IS_MEMBER(disk) -> GET_LOG_END(self) : 0);
    grant.is_accepted = false;
    PREPARE.epoch = last_number;
    PREPARE.candidate_process = records[disk].process;
    PREPARE.start_sequence = STORE.watermark;
    PREPARE.keep_through = (IS_MEMBER(disk) -> STORE.watermark : records[disk].keep_through);
    PREPARE.tail_value = STORE.tail_value;
    PREPARE.is_other_member = IS_MEMBER(disk);
    PREPARE.is_proposer_restarted = SELF.is_restarted
  }
}

/* The server retires its disk, which lose_disk() stands for. */
#define IS_LOG_TOO_SHORT(sequence) (HAS_RULE(LOG_END_IS_CHECKED) && GET_LOG_END(self) < sequence)

#define MESSAGE prepares[sender]
#define MAY_ACCEPT(process) \
  (MESSAGE.epoch > stores[process].promise && IS_RUNNING(process) && \
   MESSAGE.epoch > processes[process].view_epoch && \
   GET_DISK(MESSAGE.candidate_process) == GET_DISK(process) && \
   (MESSAGE.candidate_process == process || !HAS_RULE(PREPARE_NAMES_PROCESS)))

inline receive_prepare(sender) {
  d_step {
    MAY_ACCEPT(self) ->
    if
    :: IS_LOG_TOO_SHORT(MESSAGE.keep_through) -> assert(!IS_INTACT(DISK))
    :: HAS_RULE(SHORTER_LOG_IS_REFUSED) && MESSAGE.is_other_member &&
       MESSAGE.is_proposer_restarted &&
       GET_LOG_END(self) > MESSAGE.start_sequence + (MESSAGE.tail_value != 0) ->
       set_role(NO_ROLE)
    :: else ->
       if
       :: HAS_RULE(CANDIDATE_APPLIES_TAIL) && STORE.watermark < MESSAGE.keep_through ->
          apply_tail_if(true)
       :: else
       fi;
       STORE.watermark = MESSAGE.start_sequence;
       STORE.tail_value = MESSAGE.tail_value;
       STORE.promise = MESSAGE.epoch;
       set_role(BUDDY);
       grant.is_accepted = grant.is_accepted || grant.epoch == MESSAGE.epoch
    fi;
    /* The proposer repeats its prepare on each new connection, which may reach the other process. */
    if
    :: MAY_ACCEPT(TWIN)
    :: else ->
       MESSAGE.epoch = 0; MESSAGE.candidate_process = 0; MESSAGE.start_sequence = 0;
       MESSAGE.keep_through = 0; MESSAGE.tail_value = 0; MESSAGE.is_other_member = false;
       MESSAGE.is_proposer_restarted = false
    fi
  }
}

/* Each process learns of the commit at once, which ends its restrictions earliest. */
inline announce_commit(process) {
  if
  :: stores[process].promise == epoch && processes[process].role != NO_ROLE ->
     processes[process].is_restarted = false;
     processes[process].role = (processes[process].role == PROPOSER -> PRIMARY : BUDDY)
  :: HAS_RULE(COMMIT_RECORDS_POSITIONS) && IS_MEMBER(GET_DISK(process)) &&
     stores[process].promise < epoch && (process != IMAGE || has_image) ->
     processes[process].is_outdated = true
  :: else
  fi
}

inline announce_coverage() {
  for (loop_index : 0 .. PROCESS_COUNT - 1) {
    if
    :: processes[loop_index].role == PRIMARY && stores[loop_index].promise == epoch &&
       (records[primary].process == loop_index || !HAS_RULE(REPLACED_PROCESS_IS_FENCED)) &&
       (records[primary].coverage == ALL_SEQUENCES || !HAS_RULE(INCOMPLETE_PRIMARY_WAITS)) ->
       processes[loop_index].can_serve = true
    :: else
    fi
  }
  skip  /* A loop may not end a d_step. */
}

#define REPLACED records[GET_PARTNER(grant.proposer)]

inline commit_grant() {
#ifdef PROOF_VOIDS_FILLS
  for (loop_index : 0 .. DISK_COUNT - 1) {
    if
    :: grant.watermark_limit != 0 && !IS_MEMBER(loop_index) ->
       records[loop_index].coverage = records[loop_index].coverage & ~records[loop_index].epoch_coverage;
       lowest_fill_number = last_number + 1
    :: else
    fi;
    records[loop_index].epoch_coverage = 0
  }
#endif
  if
  :: !IS_MEMBER(grant.candidate) && !REPLACED.is_lost ->
     if
     :: HAS_RULE(REPLACED_COVERAGE_IS_CUT) ->
        REPLACED.coverage = REPLACED.coverage & GET_HISTORY(grant.start_sequence)
     :: else
     fi;
     REPLACED.keep_through = grant.start_sequence;
     REPLACED.watermark_limit = grant.watermark_limit
  :: else
  fi;
  epoch = grant.epoch;
  primary = grant.proposer;
  buddy = grant.candidate;
  start_sequence = grant.start_sequence;
  records[buddy].coverage = records[buddy].coverage | (ALL_SEQUENCES - GET_HISTORY(start_sequence));
  records[buddy].keep_through = 0;
  end_grant();
  for (loop_index : 0 .. PROCESS_COUNT - 1) { announce_commit(loop_index) }
  announce_coverage()
}

/* A prepare can have lowered the watermark below a version. */
#if defined(RESTART_PROOF) && !defined(PROOF_CHECKS_VERSIONS)
#define APPLIED_SEQUENCE STORE.watermark
#else
#define APPLIED_SEQUENCE (STORE.version > STORE.watermark -> STORE.version : STORE.watermark)
#endif

#define HAS_DIVERGED_FILL(process, disk) \
  (HAS_RULE(CHECK_COUNTS_FILLS) && stores[process].fill_watermark > records[disk].watermark_limit)

/* For a copy that a restarted member has replaced. */
inline verify_copy() {
  set_role(NO_ROLE);
#ifdef RESTART_PROOF
  SELF.view_epoch = (HAS_RULE(VIEW_FENCES_PREPARES) -> epoch : 0);
#endif
  if
  :: APPLIED_SEQUENCE > records[DISK].watermark_limit || HAS_DIVERGED_FILL(self, DISK) ->
#ifndef RESTART_PROOF
     /* Only a false vouch lets a copy diverge. */
     assert(REMOVED_RULE != 0)
#elif !defined(PROOF_RETAINS_DIVERGED_COPY)
     records[DISK].coverage = 0
#else
     skip
#endif
  :: else -> records[DISK].watermark_limit = 0
  fi
}

/* ---- Fills and releases ---- */

#define GET_FILLABLE(source, disk) \
  (records[source].coverage & ~records[disk].coverage & GET_HISTORY(start_sequence))

/* The target need not be a member, as in a drain. */
inline order_fill(source, disk) {
  d_step {
    fill_count < FILL_COUNT && IS_USABLE(source) && IS_USABLE(disk) &&
    GET_FILLABLE(source, disk) != 0 ->
    fill_count++;
    last_number++;
    fill.number = last_number;
    fill.source_process = records[source].process;
    fill.target = disk;
    fill.sequences = GET_FILLABLE(source, disk);
    fill.keep_through = (IS_MEMBER(source) -> start_sequence : records[source].keep_through);
    fill.version = 0;
    fill.value = 0;
    fill.is_order_in_flight = true;
    fill.is_chunk_in_flight = false;
    fill.is_valid = true
  }
}

inline read_chunk() {
  if
  :: IS_LOG_TOO_SHORT(fill.keep_through) -> assert(!IS_INTACT(DISK))
  :: else ->
     apply_tail_if(HAS_RULE(SOURCE_APPLIES_TAIL) && STORE.watermark < fill.keep_through);
     if
     :: STORE.version != 0 && (fill.sequences >> (STORE.version - 1)) & 1 ->
        fill.version = STORE.version;
        fill.value = STORE.value
     :: else
     fi;
#ifdef RESTART_PROOF
     fill.source_watermark = STORE.watermark;
#endif
     fill.is_chunk_in_flight = true
  fi;
  fill.keep_through = 0;
  fill.is_order_in_flight = false;
  reset_fill_if_ended()
}

inline store_chunk() {
  if
  :: fill.version > STORE.version ->
     STORE.version = fill.version;
     STORE.value = fill.value
  :: else
  fi;
  if
  :: fill.source_watermark > STORE.watermark && fill.source_watermark > STORE.fill_watermark &&
     fill.source_watermark <= GET_LOG_END(self) ->
     STORE.fill_watermark = fill.source_watermark
  :: else
  fi;
  fill.source_watermark = 0;
  STORE.fill_fence = fill.number;
  STORE.fill_progress = fill.sequences;
  fill.version = 0;
  fill.value = 0;
  fill.is_chunk_in_flight = false;
  reset_fill_if_ended()
}

inline record_fill_result() {
#ifdef PROOF_VOIDS_FILLS
  records[DISK].epoch_coverage = records[DISK].epoch_coverage | fill.sequences;
#endif
  records[DISK].coverage = records[DISK].coverage | fill.sequences;
  if
  :: HAS_RULE(FILL_RECORDS_POSITION) && DISK == FAULTY_DISK && has_image &&
     stores[TWIN].fill_fence < STORE.fill_fence ->
     processes[TWIN].is_outdated = true
  :: else
  fi;
  void_fill_if(true);
  announce_coverage()
}

inline order_release(disk) {
  d_step {
    release_count < RELEASE_COUNT && !IS_MEMBER(disk) && !records[disk].is_lost &&
    ((records[disk].coverage & ~(GET_OTHER_COVERAGE(disk, 1) & GET_OTHER_COVERAGE(disk, 2))) == 0 ||
     !HAS_RULE(RELEASE_NEEDS_TWO_COPIES)) ->
    release_count++;
    last_number++;
    release_number = last_number;
    release_process = records[disk].process;
    records[disk].coverage = 0;
    records[disk].keep_through = 0;
    void_grant_if(HAS_RULE(RELEASE_VOIDS_GRANT));
    void_fill_if(HAS_RULE(RELEASE_VOIDS_FILL) && IS_IN_FILL(disk))
  }
}

inline delete_copy() {
  set_role(NO_ROLE);
  STORE.promise = release_number;
  STORE.watermark = 0; STORE.tail_value = 0; STORE.version = 0; STORE.value = 0;
  STORE.fill_fence = release_number;
  STORE.fill_progress = 0;
  STORE.fill_watermark = 0;
  release_number = 0;
  release_process = 0
}

/* ---- Faults ---- */

/* A start and its registration. An outdated store is refused or retired instead. */
inline start_process() {
  set_role(NO_ROLE);
  SELF.is_restarted = true;
  SELF.is_proven = false;
  records[DISK].process = self;
  void_grant_if(HAS_RULE(RESTART_VOIDS_GRANT) && IS_IN_GRANT(DISK));
  void_fill_if(IS_IN_FILL(DISK))
}

#define ORIGINAL stores[FAULTY_DISK]

inline take_image() {
  has_image = true;
  STORE.promise = ORIGINAL.promise; STORE.watermark = ORIGINAL.watermark;
  STORE.tail_value = ORIGINAL.tail_value; STORE.version = ORIGINAL.version;
  STORE.value = ORIGINAL.value; STORE.fill_fence = ORIGINAL.fill_fence;
  STORE.fill_progress = ORIGINAL.fill_progress; STORE.fill_watermark = ORIGINAL.fill_watermark
}

inline lose_disk() {
  records[FAULTY_DISK].is_lost = true;
  records[FAULTY_DISK].coverage = 0;
  records[FAULTY_DISK].keep_through = 0;
  records[FAULTY_DISK].watermark_limit = 0;
  void_grant_if(IS_IN_GRANT(FAULTY_DISK));
  void_fill_if(IS_IN_FILL(FAULTY_DISK))
}

#define CAN_START (!SELF.is_outdated && !records[DISK].is_lost)
#define MAY_RESTART (restart_count < RESTART_COUNT && IS_RUNNING(self) && CAN_START)

/* A run whose image can never start equals the same run without an image. */
#define IS_RUN_DISTINCT \
  (!has_image || is_image_started || !(processes[IMAGE].is_outdated || records[FAULTY_DISK].is_lost))

proctype run_server(byte self) provided (IS_RUN_DISTINCT) {
end:
  do
  :: d_step {
       SELF.can_serve && STORE.tail_value == 0 && written_value <= WRITE_COUNT ->
       written_value++;
       STORE.tail_value = written_value;
       write_epoch = STORE.promise;
       reply_sequence = 0;
#if defined(RESUME_SWAP) || defined(RESUME_MOVE)
       /* A pair that resumes is ahead of the committed epoch. */
       is_write_deposed = write_epoch < epoch
#else
       is_write_deposed = write_epoch != epoch
#endif
     }
#if defined(RESUME_SWAP) || defined(RESUME_MOVE)
  :: d_step {
       SELF.role == PROPOSER && grant.is_accepted && grant.epoch == STORE.promise &&
       !SELF.is_restarted && !processes[records[grant.candidate].process].is_restarted &&
       records[primary].coverage == ALL_SEQUENCES && records[buddy].coverage == ALL_SEQUENCES &&
       IS_MEMBER(grant.candidate) == RESUMES_WITH_MEMBER ->
       SELF.role = PRIMARY;
       SELF.can_serve = true
     }
#endif
  :: run_pair((self + 1) % PROCESS_COUNT)
  :: run_pair((self + 2) % PROCESS_COUNT)
  :: run_pair((self + 3) % PROCESS_COUNT)
  :: propose((DISK + 1) % DISK_COUNT)
  :: propose((DISK + 2) % DISK_COUNT)
  :: receive_prepare((self + 1) % PROCESS_COUNT)
  :: receive_prepare((self + 2) % PROCESS_COUNT)
  :: receive_prepare((self + 3) % PROCESS_COUNT)
  :: d_step { IS_REGISTERED && records[DISK].watermark_limit != 0 -> verify_copy() }
  :: d_step {
       fill.is_order_in_flight && fill.source_process == self &&
       (fill.number >= STORE.promise || !HAS_RULE(SOURCE_IS_FENCED)) ->
       read_chunk()
     }
  :: d_step {
       fill.is_chunk_in_flight && fill.target == DISK && IS_RUNNING(self) &&
       fill.number >= STORE.fill_fence &&
       !(HAS_RULE(SHORT_MEMBER_REFUSES_FILL) && SELF.is_restarted && IS_MEMBER(DISK) &&
         GET_LOG_END(self) < fill.source_watermark) ->
       store_chunk()
     }
  :: d_step {
       fill.is_valid && fill.target == DISK && IS_REGISTERED &&
       STORE.fill_progress == fill.sequences && STORE.fill_fence >= lowest_fill_number ->
       record_fill_result()
     }
  :: d_step {
       release_number != 0 && release_process == self &&
       ((release_number > STORE.promise && release_number > STORE.fill_fence) ||
        !HAS_RULE(RELEASE_IS_FENCED)) ->
       delete_copy()
     }
  :: d_step { MAY_RESTART -> restart_count++; start_process() }
  :: d_step {
       /* The primary's append was not durable yet. */
       MAY_RESTART && SELF.role == PRIMARY && STORE.tail_value != 0 &&
       write_epoch == STORE.promise ->
       restart_count++;
       STORE.tail_value = 0;
       start_process()
     }
  :: d_step { self == IMAGE && !has_image && CAN_START -> take_image() }
  :: d_step {
       self == IMAGE && has_image && !is_image_started && CAN_START ->
       is_image_started = true;
       start_process()
     }
#ifdef RESTART_PROOF
  :: d_step {
       /* The client abandons its attempt, and names the highest sequence of its replies. */
       SELF.is_restarted && IS_MEMBER(DISK) && acknowledged_sequence <= GET_LOG_END(self) ->
       SELF.is_proven = true;
#ifdef PROOF_ENDS_EPOCH
       proven_epoch = epoch;
#endif
       end_write()
     }
#endif
  od
}

proctype run_controller() provided (IS_RUN_DISTINCT) {
end:
  do
  :: d_step { grant.is_accepted -> commit_grant() }
  :: order_fill(0, 1) :: order_fill(0, 2) :: order_fill(1, 0)
  :: order_fill(1, 2) :: order_fill(2, 0) :: order_fill(2, 1)
  :: order_release(0) :: order_release(1) :: order_release(2)
  :: d_step { !records[FAULTY_DISK].is_lost -> lose_disk() }
  od
}

proctype run_client() {
end:
  do
  :: d_step {
       reply_sequence != 0 && write_epoch > proven_epoch ->
       assert(!is_write_deposed);
       acknowledged_value = written_value;
#ifdef RESTART_PROOF
       acknowledged_sequence = reply_sequence;
#endif
       end_write()
     }
  od
}

/* A retained copy drops its tail above keep_through, unless its check finds that it has diverged. */
#define KEEPS_TAIL(disk) \
  (IS_MEMBER(disk) || GET_LOG_END(disk) <= records[disk].keep_through || \
   (records[disk].watermark_limit != 0 && HAS_DIVERGED_FILL(disk, disk)))
#define IS_HOLDER(disk) \
  (IS_INTACT(disk) && records[disk].coverage != 0 && \
   (stores[disk].value >= acknowledged_value || \
    (stores[disk].tail_value >= acknowledged_value && KEEPS_TAIL(disk))))

/* The acknowledged value, or a later one, is on two disks, of which at most one is faulty. */
proctype check_durability() {
end:
  atomic {
    IS_HOLDER(0) + IS_HOLDER(1) + IS_HOLDER(2) < 1 + IS_INTACT(FAULTY_DISK) -> assert(false)
  }
}

init {
  byte number;
  atomic {
    for (number : primary .. buddy) {
      stores[number].promise = epoch;
      stores[number].watermark = 1;
      stores[number].version = 1;
      stores[number].value = 1;
      records[number].coverage = ALL_SEQUENCES
    }
    processes[primary].role = PRIMARY;
    processes[primary].can_serve = true;
    processes[buddy].role = BUDDY;
    for (number : 0 .. DISK_COUNT - 1) { records[number].process = number }
    for (number : 0 .. PROCESS_COUNT - 1) { run run_server(number) }
    run run_controller();
    run run_client();
    run check_durability()
  }
}
