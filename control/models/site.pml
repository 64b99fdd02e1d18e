/*
 * A site that is lost for good: StandIn, AfterStandIn and LostProcesses.
 *
 * One node's journal is lost with its site. A stand-in then takes the node's lease and declares its
 * epochs as a gap, until the node's machines are replaced. Each process hears of the loss and of the
 * replacement in its own time, so a stand-in may outlast the start of the successor.
 *
 * Checks that no event which the successor acknowledges lies in an epoch that a stand-in has
 * declared, since its instances would get no verdict.
 *
 * Each BROKEN_ name drops one precaution, and must make the check fail.
 */
#define EPOCHS 4
#define SEATS 2
#define STAND_IN 1
#define SUCCESSOR 2

/* The partition: who has the node's lease, and the first epoch that is not declared. */
byte holder, declared;

/* Sets of epochs are bit masks. */
byte declaredAsGap, acknowledged;

bool isLost, isReplaced;

/* Each seat of the partition has its own deployment file, and may lead at any time. */
bool hasTheNewFile[SEATS];

active proctype operator() {
  isLost = true;
  isReplaced = true
}

active [SEATS] proctype seat() {
  byte own = _pid - 1;
end:
  do
  :: d_step { isReplaced -> hasTheNewFile[own] = true }
  :: d_step { /* Its stand-in takes the lease. */
#ifdef BROKEN_A_STAND_IN_OUTLASTS_THE_NEW_FILE
       isLost ->
#else
       isLost && !hasTheNewFile[own] ->
#endif
       holder = STAND_IN }
  :: d_step { /* A record of a stand-in is committed, however late. */
       holder == STAND_IN && declared < EPOCHS ->
       declaredAsGap = declaredAsGap | (1 << declared);
       declared++;
       assert((declaredAsGap & acknowledged) == 0) }
  od
}

active proctype successor() {
  byte next;
  bool hasLease;
end:
  do
  :: d_step { /* Its request fences the stand-in, but it hears no answer until every seat has the new file. */
       isReplaced ->
       holder = SUCCESSOR;
       if
#ifdef BROKEN_ONLY_THE_LEADER_IS_ASKED
       :: !hasLease && hasTheNewFile[0] ->
#else
       :: !hasLease && hasTheNewFile[0] && hasTheNewFile[1] ->
#endif
          hasLease = true;
#ifndef BROKEN_THE_LEDGER_MAY_SEND_THOSE_EPOCHS
          next = declared
#endif
       :: else
       fi }
  :: d_step { /* It acknowledges an epoch's events. */
#ifdef BROKEN_IT_ANSWERS_BEFORE_ITS_LEASE
       isReplaced && next < EPOCHS ->
#else
       hasLease && next < EPOCHS ->
#endif
       acknowledged = acknowledged | (1 << next);
       next++;
       assert((declaredAsGap & acknowledged) == 0) }
  od
}
