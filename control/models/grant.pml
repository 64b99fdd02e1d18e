/*
 * The grant of epochs, with giving back: ControlServer and a partition's RuleVersionLog.
 *
 * Checks that every epoch is logged under the version of the rules that the control log has in
 * force for it. Both logs are taken as sound, so each step is one committed command. A message stays
 * in its slot until another is sent, so it may be lost, repeated, or delivered after any delay. A
 * partition that takes no steps is absent. Hubs and control leaders keep nothing but messages, so
 * their failovers need no steps.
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
  byte serial, limit, reportedSerial, reportedLimit;
  Grant answer;
end:
  do
  :: d_step { /* An epoch is logged. */
       furthest[_pid] < limit ->
       assert(known[_pid] == newest || furthest[_pid] < notice[known[_pid] + 1]);
       furthest[_pid]++ }
  :: d_step { /* The hub reports what its log has committed. */
       reportedSerial = serial; reportedLimit = limit }
  :: d_step { /* It gives back the epochs that it has not used. */
       limit > furthest[_pid] ->
#ifdef BROKEN_GIVING_BACK_IS_NOT_LOGGED
       reportedSerial = serial; reportedLimit = furthest[_pid]
#else
       limit = furthest[_pid]
#endif
     }
  :: d_step { /* The control log takes those back. */
#ifndef BROKEN_AN_OLD_REPORT_IS_BELIEVED
       reportedSerial == granted[_pid].serial &&
#endif
       reportedLimit < granted[_pid].limit -> granted[_pid].limit = reportedLimit }
  :: d_step { /* It grants more to a partition that holds its last grant. */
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
#ifdef BROKEN_A_GRANT_IS_TAKEN_TWICE
       answer.serial >= serial ->
#else
       answer.serial > serial ->
#endif
       serial = answer.serial; limit = answer.limit }
  od
}

/* A change needs nobody's consent. It starts after all that is granted and not given back. */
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
