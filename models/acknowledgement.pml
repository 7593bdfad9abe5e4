/*
 * Acknowledgement of writes across reconfigurations and crashes, for Spin. scripts/check-model
 * explores every state, and then removes one rule at a time.
 *
 * One client writes the values 1..WRITE_COUNT to one block, and retries each until the primary has
 * committed it. Another reads once, from any server that acts as a primary.
 *
 * A sent message is a variable that stays set, so it arrives after any delay or never. There is no
 * clock, so every pause is covered. A prepare carries the proposer's whole log, which stands for the
 * tail and the fill.
 */

#define SERVER_COUNT 3
#define WRITE_COUNT 2
#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 3
#endif
#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#ifndef CRASH_COUNT
#define CRASH_COUNT 1
#endif

mtype = { NO_ROLE, PRIMARY, BUDDY, PROPOSER };

/* An entry is the index of the attempt that wrote it. */
typedef Log { byte entries[ATTEMPT_COUNT]; byte length }

typedef Server {
  Log log;
  byte durable_length;
  byte watermark;
  byte promise;          /* Also the epoch of the role. */
  byte durable_promise;
  mtype role = NO_ROLE;
  byte lowest_attempt    /* The connection number that fences earlier attempts. */
}

typedef Epoch {
  byte base;
  byte primary;
  byte buddy;
  Log log;               /* The prepare, followed by the appends. */
  byte prepared_length;
  byte buddy_length;     /* The highest append reply. */
  bool is_prepare_sent;
  bool is_prepare_accepted;
  bool is_commit_sent;
  bool is_committed
}

typedef Attempt {
  byte epoch;
  byte value;
  bool has_reply
}

typedef Read {
  bool has_arrived;
  byte server;
  byte epoch;
  byte minimum_value;    /* Acknowledged before the read arrived. */
  bool is_confirmed
}

Server servers[SERVER_COUNT];
Epoch epochs[EPOCH_COUNT];
Attempt attempts[ATTEMPT_COUNT];
Read query;
byte committed_epoch;
byte granted_epoch;
byte attempt_count;
byte crash_count;
byte acknowledged_value;
bool is_write_pending;
hidden byte entry_index;

#define SELF servers[self]
#define ROLE_EPOCH epochs[SELF.promise]
#define CURRENT epochs[committed_epoch]
#define LAST attempts[attempt_count - 1]
#define GET_VALUE(server, count) \
  (count == 0 -> 0 : attempts[servers[server].log.entries[count - 1]].value)
#define HOLDS_ACKNOWLEDGED_WRITE(server) \
  (GET_VALUE(server, servers[server].durable_length) >= acknowledged_value)

/* Each macro is a rule, or with its REMOVE_ option the mistake that the rule prevents. */

#ifdef REMOVE_READ_CONFIRMATION
#define IS_READ_CONFIRMED true
#else
#define IS_READ_CONFIRMED query.is_confirmed
#endif

/* The mistake is a lease under a frozen clock: a confirmation from before the read counts. */
#ifdef REMOVE_CONFIRMATION_AFTER_ARRIVAL
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM query.has_arrived
#endif

#ifdef REMOVE_PRIMARY_SYNC
#define IS_NEXT_ENTRY_DURABLE_HERE (SELF.watermark < SELF.log.length)
#else
#define IS_NEXT_ENTRY_DURABLE_HERE (SELF.watermark < SELF.durable_length)
#endif

#ifdef REMOVE_BUDDY_SYNC
#define IS_NEXT_ENTRY_DURABLE_ON_BUDDY true
#else
#define IS_NEXT_ENTRY_DURABLE_ON_BUDDY (SELF.watermark < ROLE_EPOCH.buddy_length)
#endif

#ifdef REMOVE_CONNECTION_NUMBER
#define IS_LATEST_ATTEMPT true
#else
#define IS_LATEST_ATTEMPT (attempt >= TARGET.lowest_attempt)
#endif

#ifdef REMOVE_PROPOSER_KEEPS_TAIL
#define PROPOSED_LENGTH SELF.watermark
#else
#define PROPOSED_LENGTH SELF.log.length
#endif

#ifdef REMOVE_BUDDY_LEAVES_EPOCH
#define BUDDY_EPOCH committed_epoch
#define IS_BUDDY (CURRENT.buddy == self && SELF.role != NO_ROLE)
#else
#define BUDDY_EPOCH SELF.promise
#define IS_BUDDY (SELF.role == BUDDY)
#endif

#ifdef REMOVE_COMMIT_AFTER_SYNC
#define MAY_COMMIT true
#else
#define MAY_COMMIT (SELF.durable_promise == SELF.promise)
#endif

inline copy_log(target, source, count) {
  for (entry_index : 0 .. ATTEMPT_COUNT - 1) {
    target.entries[entry_index] = (entry_index < count -> source.entries[entry_index] : 0)
  }
  target.length = count
}

inline append_entry(target, entry) {
  target.entries[target.length] = entry;
  target.length++
}

inline end_role(server, next_role) {
  server.role = next_role;
  server.watermark = 0;
  server.lowest_attempt = 0
}

/* The grant and the prepare. The prepare does not wait for the proposer's own sync. */
inline propose(candidate) {
  granted_epoch++;
  epochs[granted_epoch].base = committed_epoch;
  epochs[granted_epoch].primary = self;
  epochs[granted_epoch].buddy = candidate;
  epochs[granted_epoch].prepared_length = PROPOSED_LENGTH;
  copy_log(SELF.log, SELF.log, epochs[granted_epoch].prepared_length);
  copy_log(epochs[granted_epoch].log, SELF.log, SELF.log.length);
  SELF.durable_length =
      (SELF.durable_length < SELF.log.length -> SELF.durable_length : SELF.log.length);
  epochs[granted_epoch].is_prepare_sent = true;
  SELF.promise = granted_epoch;
  end_role(SELF, PROPOSER)
}

/* Makes the next entry durable. The buddy reports it if it was appended in its epoch. */
inline sync_entry() {
  entry_index = SELF.log.entries[SELF.durable_length];
  SELF.durable_length++;
  if
  :: IS_BUDDY && attempts[entry_index].epoch == BUDDY_EPOCH ->
     epochs[BUDDY_EPOCH].buddy_length = SELF.durable_length
  :: else
  fi
}

#define MAY_PROPOSE \
  (granted_epoch < EPOCH_COUNT - 1 && (CURRENT.primary == self || CURRENT.buddy == self))

proctype run_server(byte self) {
end:
  do
  :: d_step { SELF.durable_length < SELF.log.length -> sync_entry() }
  :: d_step {
       SELF.durable_length == SELF.log.length && SELF.durable_promise < SELF.promise ->
       SELF.durable_promise = SELF.promise
     }
  :: d_step {
       IS_BUDDY && SELF.log.length < epochs[BUDDY_EPOCH].log.length ->
       append_entry(SELF.log, epochs[BUDDY_EPOCH].log.entries[SELF.log.length])
     }
  :: d_step {
       SELF.role == PRIMARY && IS_NEXT_ENTRY_DURABLE_HERE && IS_NEXT_ENTRY_DURABLE_ON_BUDDY ->
       attempts[SELF.log.entries[SELF.watermark]].has_reply = true;
       SELF.watermark++
     }
  :: d_step {
       SELF.role == PRIMARY && !query.has_arrived ->
       query.has_arrived = true;
       query.server = self;
       query.is_confirmed = query.is_confirmed && query.epoch == SELF.promise;
       query.epoch = SELF.promise;
       query.minimum_value = acknowledged_value
     }
  :: d_step {
       IS_BUDDY && MAY_CONFIRM && (!query.has_arrived || query.epoch == BUDDY_EPOCH) ->
       query.epoch = BUDDY_EPOCH;
       query.is_confirmed = true
     }
  :: d_step {
       query.has_arrived && query.server == self && SELF.role == PRIMARY &&
       SELF.promise == query.epoch && IS_READ_CONFIRMED ->
       assert(GET_VALUE(self, SELF.watermark) >= query.minimum_value)
     }
  :: d_step { MAY_PROPOSE -> propose((self + 1) % SERVER_COUNT) }
  :: d_step { MAY_PROPOSE -> propose((self + 2) % SERVER_COUNT) }
  :: d_step {
       SELF.role == PROPOSER && ROLE_EPOCH.is_prepare_accepted && MAY_COMMIT ->
       ROLE_EPOCH.is_commit_sent = true
     }
  :: d_step {
       SELF.role == PROPOSER && ROLE_EPOCH.is_committed ->
       SELF.role = PRIMARY;
       SELF.watermark = ROLE_EPOCH.prepared_length
     }
  :: d_step {
       crash_count < CRASH_COUNT ->
       crash_count++;
       copy_log(SELF.log, SELF.log, SELF.durable_length);
       SELF.promise = SELF.durable_promise;
       end_role(SELF, NO_ROLE)
     }
  od
}

#define CANDIDATE servers[epochs[epoch].buddy]

/* Delivers the prepare and the commit of `epoch`. */
proctype deliver_proposal(byte epoch) {
end:
  do
  :: d_step {
       epochs[epoch].is_prepare_sent && CANDIDATE.promise < epoch ->
       copy_log(CANDIDATE.log, epochs[epoch].log, epochs[epoch].prepared_length);
       CANDIDATE.durable_length = CANDIDATE.log.length;
       CANDIDATE.promise = epoch;
       CANDIDATE.durable_promise = epoch;
       end_role(CANDIDATE, BUDDY);
       epochs[epoch].is_prepare_accepted = true
     }
  :: d_step {
       epochs[epoch].is_commit_sent && epoch == granted_epoch &&
       epochs[epoch].base == committed_epoch ->
       committed_epoch = epoch;
       epochs[epoch].is_committed = true
     }
  od
}

#define TARGET servers[epochs[attempts[attempt].epoch].primary]

proctype deliver_request(byte attempt) {
end:
  d_step {
    attempt < attempt_count && TARGET.role == PRIMARY &&
    TARGET.promise == attempts[attempt].epoch && IS_LATEST_ATTEMPT ->
    TARGET.lowest_attempt = attempt;
    append_entry(TARGET.log, attempt);
    append_entry(epochs[attempts[attempt].epoch].log, attempt)
  }
}

proctype run_client() {
end:
  do
  :: d_step {
       attempt_count < ATTEMPT_COUNT && acknowledged_value < WRITE_COUNT ->
       attempt_count++;
       LAST.epoch = committed_epoch;
       LAST.value = acknowledged_value + 1;
       is_write_pending = true
     }
  :: d_step {
       is_write_pending && LAST.has_reply ->
       acknowledged_value = LAST.value;
       is_write_pending = false
     }
  od
}

/* Both members of the committed configuration hold every acknowledged write durably. */
proctype check_durability() {
end:
  atomic {
    !(HOLDS_ACKNOWLEDGED_WRITE(CURRENT.primary) && HOLDS_ACKNOWLEDGED_WRITE(CURRENT.buddy)) ->
    assert(false)
  }
}

init {
  byte number;
  atomic {
    epochs[0].buddy = 1;
    servers[0].role = PRIMARY;
    servers[1].role = BUDDY;
    for (number : 0 .. SERVER_COUNT - 1) { run run_server(number) }
    for (number : 1 .. EPOCH_COUNT - 1) { run deliver_proposal(number) }
    for (number : 0 .. ATTEMPT_COUNT - 1) { run deliver_request(number) }
    run run_client();
    run check_durability()
  }
}
