/*
 * The rule of src/replication/role/repeated_writes.h, for Spin. scripts/check-model explores every
 * state, and then removes one rule at a time.
 *
 * A client sends WRITE_COUNT writes through one slot, each until it is answered, and may crash and
 * continue from its inflight region. No write may be in the log twice, and an answered one must be
 * committed.
 *
 * A sent message is a variable that stays set, so it arrives after any delay or never. The log is a
 * committed part, which keeps only the slot's last record, and a tail of one entry. A failover
 * commits or drops the tail. A new connection number and a new generation act alike, so `fence`
 * stands for both.
 */

#define WRITE_COUNT 2
#define EPOCH_COUNT 2
#define FENCE_COUNT 3
#define NONE 0
#define ATTEMPT(number, epoch, fence, is_repeated) \
  (((((number) - 1) * EPOCH_COUNT + (epoch)) * FENCE_COUNT + (fence)) * 2 + (is_repeated))

/* The primary. The last two are numbers of writes. */
byte epoch, highest_fence, record, tail;

/* The client. */
byte number = 1, client_epoch, fence;
bool is_repeated, is_waiting;

bit is_attempt_sent[ATTEMPT(WRITE_COUNT + 1, 0, 0, 0)];
bit is_reply_sent[WRITE_COUNT + 1], is_committed[WRITE_COUNT + 1];

inline commit_tail() {
  assert(!is_committed[tail]);
  is_committed[tail] = 1;
  record = tail;
  tail = NONE
}

#ifdef REMOVE_FENCE
#define IS_FENCE_CURRENT(sent_fence) true
#else
#define IS_FENCE_CURRENT(sent_fence) (sent_fence >= highest_fence)
#endif

#ifdef REMOVE_EPOCH_CHECK
#define IS_EPOCH_CURRENT(sent_epoch) true
#else
#define IS_EPOCH_CURRENT(sent_epoch) (sent_epoch == epoch)
#endif

inline receive_attempt(sent_number, sent_is_repeated) {
  if
#ifndef REMOVE_RECORD_CHECK
  :: sent_is_repeated && record == sent_number -> is_reply_sent[sent_number] = 1
#endif
  :: sent_is_repeated && tail == sent_number ->
#ifdef REMOVE_WAIT_FOR_COMMIT
     is_reply_sent[sent_number] = 1
#else
     skip /* The commit answers it. */
#endif
  :: else ->
     if
     :: tail == NONE -> tail = sent_number
     :: else -> assert(tail != sent_number)
     fi
  fi
}

active proctype run_system() {
  byte sent_number, sent_epoch, sent_fence, sent_is_repeated;
end:
  do
  :: d_step {
       !is_waiting && number <= WRITE_COUNT ->
       is_attempt_sent[ATTEMPT(number, client_epoch, fence, is_repeated)] = 1;
       is_waiting = true;
       is_repeated = true
     }
  :: d_step { /* The client ignores the reply to an attempt that it has abandoned. */
       is_waiting && is_reply_sent[number] &&
       !is_attempt_sent[ATTEMPT(number, client_epoch, fence, 0)] &&
       !is_attempt_sent[ATTEMPT(number, client_epoch, fence, 1)] ->
       assert(is_committed[number]);
#ifdef FIND_ANSWER_AFTER_FAILOVER
       assert(client_epoch == 0);
#endif
       number++;
       is_waiting = false;
       is_repeated = false
     }
  :: d_step { /* The client abandons its attempt, or crashes. */
       is_waiting && fence + 1 < FENCE_COUNT ->
       fence++;
       is_waiting = false;
       client_epoch = epoch;
#ifdef REMOVE_STORED_IDENTITY
       is_repeated = false
#endif
     }
  :: d_step { tail != NONE -> is_reply_sent[tail] = 1; commit_tail() }
  :: atomic {
       epoch + 1 < EPOCH_COUNT ->
       epoch++;
       highest_fence = 0;
       if
       :: tail != NONE -> commit_tail()
       :: tail = NONE
       fi;
#ifdef REMOVE_RECORD_IN_PREPARE
       record = NONE
#endif
     }
  :: atomic {
       select(sent_number : 1 .. WRITE_COUNT);
       select(sent_epoch : 0 .. EPOCH_COUNT - 1);
       select(sent_fence : 0 .. FENCE_COUNT - 1);
       select(sent_is_repeated : 0 .. 1);
       if
       :: is_attempt_sent[ATTEMPT(sent_number, sent_epoch, sent_fence, sent_is_repeated)] ->
          /* A stream delivers a message at most once. */
          is_attempt_sent[ATTEMPT(sent_number, sent_epoch, sent_fence, sent_is_repeated)] = 0;
          if
          :: IS_EPOCH_CURRENT(sent_epoch) && IS_FENCE_CURRENT(sent_fence) ->
             highest_fence = sent_fence;
             receive_attempt(sent_number, sent_is_repeated)
          :: else
          fi
       :: else
       fi;
       sent_number = 0;
       sent_epoch = 0;
       sent_fence = 0;
       sent_is_repeated = 0
     }
  od
}
