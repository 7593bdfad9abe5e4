/*
 * The names of src/control/cells, for Spin. scripts/check-model explores every state, and then
 * removes one rule at a time.
 *
 * Two cells create and delete volumes of one name, and the root's directory decides between them.
 * The root cell's own volumes use the same link, so either cell may stand for it. No two cells may
 * ever use the name together, and a restore must not take it from the latest volume.
 *
 * A cell's log and the directory hold durable state only. A report or an answer may be delayed for
 * any time. Each cell can have one abandoned report in the network, from an earlier session or a
 * deposed leader. There is no clock.
 */

#define CELL_COUNT 2
#define OTHER(cell) (1 - (cell))
#ifndef FAULT_COUNT
#define FAULT_COUNT 2 /* Takeovers and restores. */
#endif
#ifndef CREATION_COUNT
#define CREATION_COUNT 2
#endif

#ifdef ONLY_RESTORES
#define HAS_TAKEOVERS false /* Nor abandoned reports. */
#else
#define HAS_TAKEOVERS true
#endif

/* NameStatus. */
#define UNUSED 0
#define TENTATIVE 1
#define HELD 2

/* A claim. */
#define NO_CLAIM 0
#define PENDING 1
#define GRANTED 2

/* RootLink::Phase. */
#define AWAITING_APPEND 0
#define IDLE 1
#define AWAITING_ANSWER 2

/* An answer. */
#define NO_ANSWER 0
#define UNDECIDED 1
#define ACCEPTED 2
#define REFUSED 3

typedef Report {
  bool exists;
  bool is_of_earlier_root_term;
  bool is_overtaken; /* The root has handled a higher epoch in this term. */
  bool has_page;
  bool has_status;
  byte status;
  bool is_requested
}

/* Each cell's log. A volume is its number in the order of creation, or 0. */
byte volume[CELL_COUNT];
bool is_tentative[CELL_COUNT], is_restore_unconfirmed[CELL_COUNT];
/* Each cell's leader. */
byte claim[CELL_COUNT], phase[CELL_COUNT], answer[CELL_COUNT];
bool has_listed[CELL_COUNT], is_changed[CELL_COUNT], is_deletion_queued[CELL_COUNT];
Report report[CELL_COUNT], abandoned[CELL_COUNT];
/* The root's log. */
byte entry[CELL_COUNT];
bool is_listed[CELL_COUNT] = true;

byte fault_count, creation_count;
byte deleted_volume[CELL_COUNT]; /* A backup may still have it. */
byte latest_volume;              /* Unless it has been deleted. */

#define USES_NAME(cell) ((volume[cell] != 0 && !is_tentative[cell]) || claim[cell] == GRANTED)

#ifdef REMOVE_REBUILD
#define IS_COMPLETE true
#else
#define IS_COMPLETE (is_listed[0] && is_listed[1])
#endif

#ifdef REMOVE_LISTED_GRANT
#define IS_GRANT_LISTED false
#else
#define IS_GRANT_LISTED true
#endif

#ifdef REMOVE_RELEASE_AFTER_DELETION
#define HAS_VOLUME(cell) (volume[cell] != 0 && !is_deletion_queued[cell])
#else
#define HAS_VOLUME(cell) (volume[cell] != 0)
#endif

#define GET_STATUS(cell)                                         \
  (claim[cell] == GRANTED && IS_GRANT_LISTED -> HELD             \
   : (!HAS_VOLUME(cell) -> UNUSED : (is_tentative[cell] -> TENTATIVE : HELD)))

#ifdef REMOVE_EPOCH_CHECK
#define HAS_CURRENT_EPOCH(message) true
#else
#define HAS_CURRENT_EPOCH(message) (!message.is_overtaken)
#endif

#ifdef REMOVE_ROOT_TERM_CHECK
#define HAS_CURRENT_TERM(message) true
#else
#define HAS_CURRENT_TERM(message) (!message.is_of_earlier_root_term)
#endif

#ifdef REMOVE_SILENT_RESTORE
#define MAY_REPORT_NAMES(cell) true
#else
#define MAY_REPORT_NAMES(cell) (!is_restore_unconfirmed[cell])
#endif

inline clear_report(message) {
  message.exists = false;
  message.is_of_earlier_root_term = false;
  message.is_overtaken = false;
  message.has_page = false;
  message.has_status = false;
  message.status = UNUSED;
  message.is_requested = false
}

inline abandon_report(cell) {
  if
  :: HAS_TAKEOVERS && !abandoned[cell].exists && report[cell].exists && answer[cell] == NO_ANSWER ->
     abandoned[cell].exists = true;
     abandoned[cell].has_page = report[cell].has_page;
     abandoned[cell].has_status = report[cell].has_status;
     abandoned[cell].status = report[cell].status;
     abandoned[cell].is_requested = report[cell].is_requested
  :: else
  fi;
  clear_report(report[cell]);
  answer[cell] = NO_ANSWER;
  has_listed[cell] = false;
  phase[cell] = AWAITING_APPEND
}

inline replace_leader(cell) {
  abandon_report(cell);
  claim[cell] = NO_CLAIM;
  is_changed[cell] = false;
  is_deletion_queued[cell] = false
}

inline replace_root_leader() {
  abandon_report(0);
  abandon_report(1);
  abandoned[0].is_of_earlier_root_term = abandoned[0].exists;
  abandoned[1].is_of_earlier_root_term = abandoned[1].exists;
  abandoned[0].is_overtaken = false;
  abandoned[1].is_overtaken = false
}

/* NameDirectory::handle_report. */
inline handle_report(cell, message, verdict) {
  if
  :: message.has_status && message.status == TENTATIVE ->
     entry[cell] = (entry[cell] == HELD -> HELD : TENTATIVE)
  :: message.has_status && message.status != TENTATIVE -> entry[cell] = message.status
  :: else
  fi;
  verdict = UNDECIDED;
  if
  :: IS_COMPLETE && message.has_status && message.status == TENTATIVE ->
     if
     :: entry[OTHER(cell)] < entry[cell] -> entry[cell] = HELD; verdict = ACCEPTED
     :: entry[OTHER(cell)] > entry[cell] -> entry[cell] = UNUSED; verdict = REFUSED
#ifdef REMOVE_AMBIGUITY
     :: else -> entry[cell] = HELD; verdict = ACCEPTED
#else
     :: else
#endif
     fi
  :: IS_COMPLETE && message.is_requested ->
     if
     :: entry[OTHER(cell)] == UNUSED -> entry[cell] = HELD; verdict = ACCEPTED
     :: else -> verdict = REFUSED
     fi
  :: else
  fi;
  is_listed[cell] = is_listed[cell] || message.has_page
}

inline check_invariants() {
  assert(!(USES_NAME(0) && USES_NAME(1)));
  /* A lookup that the root answers with "no such name" or with the other cell is right. */
  assert(!USES_NAME(0) || !is_listed[0] || (entry[0] != UNUSED && entry[0] >= entry[1]));
  assert(!USES_NAME(1) || !is_listed[1] || (entry[1] != UNUSED && entry[1] >= entry[0]));
  /* No earlier volume has the name while the latest one exists. */
  assert(latest_volume == 0 || volume[0] == latest_volume || !USES_NAME(0));
  assert(latest_volume == 0 || volume[1] == latest_volume || !USES_NAME(1))
}

active [CELL_COUNT] proctype run_cell() {
  byte cell = _pid, verdict;
end:
  do
  /* Commands. */
  :: d_step {
       claim[cell] == NO_CLAIM && volume[cell] == 0 && !is_restore_unconfirmed[cell] &&
       creation_count < CREATION_COUNT ->
       claim[cell] = PENDING
     }
  :: d_step {
       claim[cell] == GRANTED && creation_count < CREATION_COUNT ->
       creation_count++;
       volume[cell] = creation_count;
       latest_volume = creation_count;
       claim[cell] = NO_CLAIM;
       check_invariants()
     }
  :: d_step { /* The creation fails. A later claim is another one, which the report lacks. */
       claim[cell] != NO_CLAIM && !report[cell].is_requested ->
       claim[cell] = NO_CLAIM;
       is_changed[cell] = true
     }
  :: d_step {
       volume[cell] != 0 && !is_tentative[cell] && !is_deletion_queued[cell] ->
       is_deletion_queued[cell] = true;
       is_changed[cell] = true
     }
  :: d_step {
       is_deletion_queued[cell] ->
       is_deletion_queued[cell] = false;
       latest_volume = (latest_volume == volume[cell] -> 0 : latest_volume);
       deleted_volume[cell] = volume[cell];
       volume[cell] = 0;
       is_changed[cell] = true
     }

  /* The link. */
  :: d_step { phase[cell] == AWAITING_APPEND -> phase[cell] = IDLE }
  :: d_step {
       phase[cell] == IDLE && MAY_REPORT_NAMES(cell) ->
       phase[cell] = AWAITING_ANSWER;
       report[cell].exists = true;
       report[cell].has_page = !has_listed[cell];
       verdict = (is_restore_unconfirmed[cell] -> UNUSED : GET_STATUS(cell));
       report[cell].has_status = !has_listed[cell] || verdict == TENTATIVE || is_changed[cell];
       report[cell].status = (report[cell].has_status -> verdict : UNUSED);
       report[cell].is_requested = claim[cell] == PENDING;
       is_changed[cell] = false;
       verdict = 0
     }
  :: d_step {
       report[cell].exists && answer[cell] == NO_ANSWER ->
       handle_report(cell, report[cell], answer[cell]);
       abandoned[cell].is_overtaken =
           abandoned[cell].exists && !abandoned[cell].is_of_earlier_root_term;
       check_invariants()
     }
  :: d_step {
       abandoned[cell].exists ->
       if
       :: HAS_CURRENT_EPOCH(abandoned[cell]) && HAS_CURRENT_TERM(abandoned[cell]) ->
          handle_report(cell, abandoned[cell], verdict)
       :: else
       fi;
       clear_report(abandoned[cell]);
       verdict = 0;
       check_invariants()
     }
  :: d_step {
       answer[cell] != NO_ANSWER ->
       if
       :: report[cell].is_requested && answer[cell] == ACCEPTED -> claim[cell] = GRANTED
       :: report[cell].is_requested && answer[cell] == REFUSED -> claim[cell] = NO_CLAIM
       :: report[cell].status == TENTATIVE && answer[cell] == ACCEPTED -> is_tentative[cell] = false
       :: report[cell].status == TENTATIVE && answer[cell] == REFUSED ->
          assert(volume[cell] != latest_volume); /* It is renamed. */
          volume[cell] = 0;
          is_tentative[cell] = false
       :: else
       fi;
       has_listed[cell] = true;
       clear_report(report[cell]);
       answer[cell] = NO_ANSWER;
       phase[cell] = IDLE;
       check_invariants()
     }

  /* Faults. */
  :: d_step { HAS_TAKEOVERS && fault_count < FAULT_COUNT -> fault_count++; replace_leader(cell) }
#ifdef REMOVE_APPEND_BEFORE_REPORT
  :: d_step { /* A deposed leader without the volume begins a session with the root's new leader. */
       !abandoned[cell].exists && fault_count > 0 && !has_listed[cell] && answer[cell] == NO_ANSWER ->
       abandoned[cell].exists = true;
       abandoned[cell].has_page = true;
       abandoned[cell].has_status = true
     }
#endif
  :: atomic { /* The servers have every volume that exists, and the backup may have a deleted one. */
       fault_count < FAULT_COUNT ->
       fault_count++;
       replace_leader(cell);
       if
       :: volume[cell] == 0 -> volume[cell] = deleted_volume[cell]
       :: true
       fi;
       is_tentative[cell] = volume[cell] != 0;
       is_restore_unconfirmed[cell] = true
     }
  :: d_step {
       is_restore_unconfirmed[cell] ->
       is_restore_unconfirmed[cell] = false;
#ifdef REMOVE_TENTATIVE_NAMES
       is_tentative[cell] = false;
#endif
       check_invariants()
     }
  :: d_step { /* A true `confirm-names`. */
       is_tentative[cell] && volume[cell] == latest_volume && report[cell].status != TENTATIVE ->
       is_tentative[cell] = false;
       is_changed[cell] = true;
       check_invariants()
     }
  od
}

active proctype run_root() {
end:
  do
  :: d_step { HAS_TAKEOVERS && fault_count < FAULT_COUNT -> fault_count++; replace_root_leader() }
  :: d_step {
       fault_count < FAULT_COUNT ->
       fault_count++;
       replace_root_leader();
       entry[0] = UNUSED;
       entry[1] = UNUSED;
       is_listed[0] = false;
       is_listed[1] = false
     }
  od
}
