/*
 * The read barrier of src/replication/role/read_barrier.h, for Spin. scripts/check-model explores
 * every state, and then removes one rule at a time.
 *
 * A client attempts one write until it gives up, and other clients read or write the same block. If
 * a request that began after that moment has missed the write, the write must never enter the log.
 *
 * One request of another client may wait. It then keeps out only the attempts whose count is below
 * that of a request which its client has sent meanwhile.
 *
 * A sent message is a variable that stays set, so it arrives after any delay or never. There is no
 * clock. A failover keeps the log, and its new primary has counted no request.
 */

#define EPOCH_COUNT 3
#define MAX_READ_COUNT 2
#define INDEX(epoch, count) ((epoch) * (MAX_READ_COUNT + 1) + (count))

/* The primary. */
byte epoch, read_count, required_count;
bool is_in_log;

/* The writer. */
byte client_epoch, client_read_count;
bool has_given_up;

/* The waiting request. */
bool is_submitted, is_submitted_late;
byte submit_read_count;

/* By epoch and read count. */
bool is_attempt_sent[INDEX(EPOCH_COUNT, 0)], is_reply_sent[INDEX(EPOCH_COUNT, 0)];

bool was_write_missed;

#ifdef REMOVE_COUNT_CHECK
#define IS_COUNT_CURRENT(count) true
#else
#define IS_COUNT_CURRENT(count) (count >= required_count)
#endif

#ifdef REMOVE_EPOCH_CHECK
#define IS_EPOCH_CURRENT(sent_epoch) true
#else
#define IS_EPOCH_CURRENT(sent_epoch) (sent_epoch == epoch)
#endif

#ifdef REMOVE_REPLY_EPOCH_CHECK
#define IS_REPLY_CURRENT(sent_epoch) true
#else
#define IS_REPLY_CURRENT(sent_epoch) (sent_epoch == client_epoch)
#endif

#ifdef REMOVE_COUNT_OF_WRITES
#define IS_WRITE_COUNTED false
#else
#define IS_WRITE_COUNTED true
#endif

#ifdef REMOVE_COUNT_OF_ARRIVALS
#define IS_ARRIVAL_COUNTED false
#else
#define IS_ARRIVAL_COUNTED true
#endif

inline serve_other_client(is_counted) {
  read_count = read_count + is_counted;
  required_count = (is_counted -> read_count : required_count);
  was_write_missed = was_write_missed || (has_given_up && !is_in_log)
}

inline receive_attempt(sent_epoch, count) {
  if
  :: IS_COUNT_CURRENT(count) ->
     assert(!was_write_missed);
#ifdef FIND_WRITE_AFTER_REFUSAL
     assert(count == 0);
#endif
     is_in_log = true
  :: else -> is_reply_sent[INDEX(epoch, read_count)] = true
  fi
}

active proctype run_system() {
  byte sent_epoch, count;
end:
  do
  :: d_step { !has_given_up -> is_attempt_sent[INDEX(client_epoch, client_read_count)] = true }
  :: has_given_up = true
  :: d_step { read_count < MAX_READ_COUNT -> serve_other_client(true) } /* A read. */
  :: d_step { read_count < MAX_READ_COUNT -> serve_other_client(IS_WRITE_COUNTED) }
  :: d_step { !is_submitted -> is_submitted = true; is_submitted_late = has_given_up }
  :: d_step {
       is_submitted && read_count < MAX_READ_COUNT ->
       read_count = read_count + IS_ARRIVAL_COUNTED;
       submit_read_count = read_count
     }
  :: d_step {
       submit_read_count > 0 ->
       required_count = (submit_read_count > required_count -> submit_read_count : required_count);
       was_write_missed = was_write_missed || (is_submitted_late && !is_in_log)
     }
  :: d_step {
       epoch + 1 < EPOCH_COUNT ->
       epoch++;
       read_count = 0;
       required_count = 0;
       submit_read_count = 0
     }
  :: d_step {
       client_epoch < epoch ->
       client_epoch++;
#ifndef REMOVE_CLIENT_RESET
       client_read_count = 0
#endif
     }
  :: atomic {
       select(sent_epoch : 0 .. EPOCH_COUNT - 1);
       select(count : 0 .. MAX_READ_COUNT);
       if
       :: is_attempt_sent[INDEX(sent_epoch, count)] && IS_EPOCH_CURRENT(sent_epoch) ->
          receive_attempt(sent_epoch, count)
       :: is_reply_sent[INDEX(sent_epoch, count)] && IS_REPLY_CURRENT(sent_epoch) &&
          count > client_read_count ->
          client_read_count = count
       :: true
       fi;
       sent_epoch = 0;
       count = 0
     }
  od
}
