/*
 * The loss of a partition, and an operator's acceptance of it.
 *
 * Checks that subscribers never see an instance judged twice, and that no verdict is missing from a
 * log that serves unless they have been told that it may be. Each epoch has one instance. A grant
 * bounds the epochs of the instances that are logged, but not the events that decide them.
 *
 * The partition comes back empty or from an older copy. Its old machines may only have been cut off,
 * and then go on as its ghost. Accepting the loss begins a new incarnation, with a cut above all that
 * was granted. No instance before the cut is judged from then on. The model leaves out the stored
 * instances that owners put back, which they do only once no process hears the ghost.
 *
 * The model assumes a witness: whoever asks learns that the partition is behind what it confirmed.
 *
 * Each BROKEN_ name drops one precaution, and must make the check fail.
 */
#define EPOCHS 4
#define BEFORE(epoch) ((1 << (epoch)) - 1)

/* Sets of instances are bit masks. */
typedef Log { byte judged; byte limit; byte incarnation };
Log live, copy, ghost;
bool hasGhost, isChecked = true;

/* The control log. */
byte granted, incarnation, cut;

/* The last report that reached it: the first epoch after all that were judged then. */
byte reported;

/* What subscribers have seen of any log, and of the one that the cluster goes by. */
byte seen, confirmed;

inline judge(log, epoch) {
  assert((seen & (1 << epoch)) == 0);
  seen = seen | (1 << epoch);
  log.judged = log.judged | (1 << epoch)
}

inline assign(to, from) {
  to.judged = from.judged; to.limit = from.limit; to.incarnation = from.incarnation
}

#define IS_OPEN(log, epoch) (epoch < log.limit && (log.judged & (1 << epoch)) == 0)
#define IS_BEHIND ((confirmed & ~live.judged & ~BEFORE(cut)) != 0 || live.incarnation != incarnation)

active [EPOCHS] proctype instance() {
end:
  do
  :: d_step {
       isChecked && IS_OPEN(live, _pid) &&
#ifdef BROKEN_A_DEADLINE_AFTER_THE_CUT_GOES_ON
       _pid + 1 >= cut ->
#else
       _pid >= cut ->
#endif
       judge(live, _pid); confirmed = confirmed | (1 << _pid) }
  :: d_step { hasGhost && IS_OPEN(ghost, _pid) -> judge(ghost, _pid) }
  :: d_step { (live.judged & (1 << _pid)) != 0 && reported <= _pid -> reported = _pid + 1 }
  od
}

active proctype cluster() {
end:
  do
  :: d_step { isChecked && granted < EPOCHS -> granted++; live.limit = granted }
#ifdef BROKEN_THE_OLD_INCARNATION_GETS_GRANTS
  :: d_step { hasGhost -> ghost.limit = granted }
#endif
  :: d_step { assign(copy, live) }
  :: d_step { /* The disks are lost or put back. */
       assign(live, copy); isChecked = false }
  :: d_step { /* The machines are replaced, though they run on. */
       incarnation == 0 && isChecked && (live.judged & ~copy.judged) != 0 ->
       assign(ghost, live); hasGhost = true; assign(live, copy); isChecked = false }
  :: d_step { /* A partition that starts serves once it is known not to be behind. */
#ifndef BROKEN_A_LOG_THAT_IS_BEHIND_SERVES
       !IS_BEHIND ->
#endif
       isChecked = true }
  :: d_step { /* The operator accepts the loss. */
       !isChecked && IS_BEHIND && incarnation < 2 ->
#ifdef BROKEN_THE_CUT_IS_AT_THE_LAST_REPORT
       cut = reported;
#else
       cut = granted;
#endif
       incarnation++; live.incarnation = incarnation }
  :: d_step { /* A subscriber reads to the end, and is told of the cut. */
       isChecked -> assert((seen & ~live.judged & ~BEFORE(cut)) == 0) }
  od
}
