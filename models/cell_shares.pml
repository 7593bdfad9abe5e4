/*
 * The shares of the zone budget of src/control/cells/share_ledger.h, for Spin. scripts/check-model
 * explores every state, and then removes one rule at a time.
 *
 * The rates that the cells' sources may be obeying must never add up to more than the budget.
 *
 * The root may choose any target, so the model covers every policy. There is no clock: a source
 * keeps its rate for any time. A cell's link has one report in flight. Either side can abandon it,
 * as at a takeover, and the report may then still arrive, at any later time.
 */

#ifndef CELL_COUNT
#define CELL_COUNT 2
#endif
#ifndef BUDGET
#define BUDGET 2
#endif

#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define MIN(first, second) ((first) < (second) -> (first) : (second))

mtype = { IDLE, REPORTED, ANSWERED };

typedef Report {
  byte share, held
}

typedef Cell {
  /* In the cell's log, and in the root's. */
  byte share, charge;
  /* What its sources are sending, and what a frozen one may send when it resumes. */
  byte rate, silent_rate;
  /* Its leader does not know `rate`, because an earlier one has leased it. */
  bool is_leader_new;
  mtype link_state = IDLE;
  Report report;
  byte answer;
  bool has_abandoned_report;
  Report abandoned_report
}

Cell cells[CELL_COUNT];
/* Temporary values. They are 0 between steps, so that they add no states. */
byte cell_index, total;

#define CELL cells[_pid]

inline check_budget() {
  for (cell_index : 0 .. CELL_COUNT - 1) {
    total = total + MAX(cells[cell_index].rate, cells[cell_index].silent_rate)
  }
  assert(total <= BUDGET);
  cell_index = 0;
  total = 0
}

inline send_report() {
#ifndef REMOVE_HELD_SHARE
  CELL.report.held = CELL.share;
#endif
#ifndef REMOVE_HELD_RATE
  CELL.report.held = MAX(CELL.report.held, CELL.rate);
#endif
#ifndef REMOVE_HELD_SILENT_FLOWS
  CELL.report.held = MAX(CELL.report.held, CELL.silent_rate);
#endif
#ifdef REMOVE_NEW_LEADER_WAITS
  CELL.report.held = (CELL.is_leader_new -> MAX(CELL.share, CELL.silent_rate) : CELL.report.held);
#else
  CELL.report.held = (CELL.is_leader_new -> BUDGET : CELL.report.held);
#endif
  CELL.report.share = CELL.share;
  CELL.link_state = REPORTED
}

/* Lowers `target` to the share that the root answers. */
inline handle_report(received, target) {
  for (cell_index : 0 .. CELL_COUNT - 1) {
    total = total + (cell_index == _pid -> 0 : cells[cell_index].charge)
  }
#ifdef REMOVE_RAISE_NEEDS_ROOM
  total = 0;
#endif
  target = MIN(target, MAX(received.share, BUDGET - MIN(total, BUDGET)));
  cell_index = 0;
  total = 0;
#ifdef REMOVE_CHARGE_PRECEDES_SHARE
  CELL.charge = received.held
#else
  CELL.charge = MAX(target, MIN(CELL.charge, received.held))
#endif
}

inline drop_abandoned_report() {
  CELL.has_abandoned_report = false;
  CELL.abandoned_report.share = 0;
  CELL.abandoned_report.held = 0
}

inline reset_link() {
  CELL.link_state = IDLE;
  CELL.report.share = 0;
  CELL.report.held = 0;
  CELL.answer = 0
}

inline abandon_report() {
  if
  :: CELL.link_state == REPORTED ->
     CELL.has_abandoned_report = true;
     CELL.abandoned_report.share = CELL.report.share;
     CELL.abandoned_report.held = CELL.report.held
  :: else
  fi;
  reset_link()
}

active [CELL_COUNT] proctype run_cell() {
  byte value;
end:
  do
  :: atomic {
       select(value : 0 .. BUDGET);
       if
       :: d_step { /* A source obeys a new lease. */
            value <= CELL.share ->
            CELL.rate = value;
            CELL.is_leader_new = false;
            check_budget()
          }
       :: d_step {
            CELL.link_state == REPORTED ->
            handle_report(CELL.report, value);
            reset_link();
            CELL.link_state = ANSWERED;
            CELL.answer = value;
#ifndef REMOVE_REPORTS_ARE_ORDERED
            drop_abandoned_report()
#endif
          }
       :: d_step {
            CELL.has_abandoned_report ->
            handle_report(CELL.abandoned_report, value);
            drop_abandoned_report()
          }
       :: d_step { /* The cell is restored from a backup with the share `value`. */
            abandon_report();
            CELL.is_leader_new = true;
#ifdef REMOVE_RESTORE_CLEARS_SHARE
            CELL.share = value
#else
            CELL.share = 0
#endif
          }
       :: d_step { /* The root is restored from a backup with the charge `value`. */
#ifdef REMOVE_RESTORE_CHARGES_ALL
            CELL.charge = value
#else
            CELL.charge = BUDGET
#endif
          }
       fi;
       value = 0
     }
  :: d_step { CELL.link_state == IDLE -> send_report() }
  :: d_step { CELL.link_state == ANSWERED -> CELL.share = CELL.answer; reset_link() }
  :: d_step { abandon_report() }
  :: d_step { abandon_report(); CELL.is_leader_new = true }
     /* A source freezes with a valid lease, and later resumes and ends it. */
  :: d_step { CELL.rate > CELL.silent_rate -> CELL.silent_rate = CELL.rate; CELL.rate = 0 }
  :: CELL.silent_rate = 0
  od
}
