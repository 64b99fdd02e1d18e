/*
 * When a replica that starts may go on without hearing from one of the other two: RecoveryBarrier and ReplicaSupervisor.
 *
 * Replica 0 leads, and commits an entry once one follower has it too. Replica 1 restarts, and may
 * come back with an old disk. Replica 0 then dies. The other two go on from the longer of their logs,
 * if the gate lets them. Checks that they have every committed entry.
 *
 * A group survives one bad disk at a time. A lost site's disk is that one, so the record of the loss
 * opens the gate. Nothing less does, but for a pledge (pledge.pml): a replica that is merely absent leaves the fault unspent, and
 * the control log's count of the group's entries is always a little old.
 *
 * Each BROKEN_ name drops one precaution, and must make the check fail.
 */
#define ENTRIES 3

byte length[3], committed, confirmed;
bool isDead, isLost, hasOldDisk;

#define LONGER (length[1] > length[2] -> length[1] : length[2])

active proctype group() {
end:
  do
  :: d_step { !isDead && length[0] < ENTRIES -> length[0]++ }
  :: d_step { !isDead && length[1] < length[0] -> length[1]++; committed = LONGER }
  :: d_step { !isDead && length[2] < length[0] -> length[2]++; committed = LONGER }
  :: d_step { /* The control log hears how far the group is. */
       !isDead -> confirmed = committed }
  :: isDead = true
  :: d_step { isDead && !hasOldDisk -> isLost = true }
  :: d_step { isDead && !isLost && length[1] > 0 -> length[1]--; hasOldDisk = true }
  :: d_step {
#if defined(BROKEN_AN_ABSENT_REPLICA_IS_GIVEN_UP_ON)
       isDead ->
#elif defined(BROKEN_THE_CONTROL_LOG_VOUCHES_FOR_THE_DISK)
       isLost || (isDead && LONGER >= confirmed) ->
#else
       isLost ->
#endif
       assert(LONGER >= committed) }
  od
}
