/*
 * The grant of epochs: ControlServer and a partition's GrantedEpochs.
 *
 * Checks that every epoch is logged under the version of the rules that the control log has in
 * force for it. The control log is taken as sound, and each step is one committed command. The first
 * partition may be copied at any moment and put back with its memory, so that it notices nothing. A
 * message stays in its slot until another is sent, so it may be lost, repeated, or delivered after
 * any delay. A partition that takes no steps is absent. Hubs and control leaders keep nothing but
 * messages, so their failovers need no steps.
 *
 * Each BROKEN_ name drops one precaution, and must make the check fail.
 */
#define PARTITIONS 2
#define EPOCHS 3
#define GRANTS 2
#define VERSIONS 3

typedef Grant { byte serial; byte limit; byte version };

/* The control log. A version's notice is the first epoch that needs it. */
Grant granted[PARTITIONS];
byte newest = 1;
byte notice[VERSIONS + 1];

/* A partition's log. It has logged the epochs before furthest. */
byte furthest[PARTITIONS];
byte known[PARTITIONS] = 1;

active [PARTITIONS] proctype partition() {
  byte serial, limit, reportedSerial;
  byte copiedFurthest, copiedKnown, copiedSerial, copiedLimit;
  Grant answer;
end:
  do
  :: d_step { /* An epoch is logged. */
       furthest[_pid] < limit ->
       assert(known[_pid] == newest || furthest[_pid] < notice[known[_pid] + 1]);
       furthest[_pid]++ }
  :: d_step { /* The hub reports what its log has committed. */
       reportedSerial = serial }
#ifdef BROKEN_EPOCHS_ARE_GIVEN_BACK
  :: d_step { /* Only a copy shows that this is wrong. */
       serial == granted[_pid].serial && limit > furthest[_pid] ->
       limit = furthest[_pid]; granted[_pid].limit = limit }
#endif
  :: d_step { /* The control log grants more to a partition that holds its last grant. */
       reportedSerial == granted[_pid].serial && reportedSerial < GRANTS ->
       granted[_pid].serial++;
       granted[_pid].limit = (granted[_pid].limit + 2 < EPOCHS -> granted[_pid].limit + 2 : EPOCHS);
       granted[_pid].version = newest }
  :: d_step { /* It answers. */
       answer.serial = granted[_pid].serial;
       answer.limit = granted[_pid].limit;
       answer.version = granted[_pid].version }
  :: d_step { /* The partition learns the next version. */
       known[_pid] < newest -> known[_pid]++ }
  :: d_step { /* It takes a grant. */
#ifndef BROKEN_A_GRANT_NEEDS_NO_VERSION
       answer.version <= known[_pid] &&
#endif
       answer.serial > serial -> serial = answer.serial; limit = answer.limit }
  :: d_step { /* It is copied. */
       _pid == 0 && copiedKnown == 0 ->
       copiedFurthest = furthest[0]; copiedKnown = known[0]; copiedSerial = serial; copiedLimit = limit }
  :: d_step { /* The copy is put back. */
       copiedKnown > 0 ->
       furthest[0] = copiedFurthest; known[0] = copiedKnown; serial = copiedSerial; limit = copiedLimit }
  od
}

/* A change needs nobody's consent. It starts after all that is granted. */
active proctype change() {
  byte p;
end:
  do
  :: d_step {
       newest < VERSIONS ->
       newest++;
       notice[newest] = notice[newest - 1] + 1;
#ifdef BROKEN_AN_ABSENT_PARTITION_IS_IGNORED
       for (p : 1 .. PARTITIONS - 1) {
#else
       for (p : 0 .. PARTITIONS - 1) {
#endif
         notice[newest] = (granted[p].limit > notice[newest] -> granted[p].limit : notice[newest])
       }
       for (p : 0 .. PARTITIONS - 1) {
         assert(furthest[p] <= notice[newest])
       }
       p = 0 }
  od
}
