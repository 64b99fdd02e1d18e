/*
 * How a replica restarts while a second is absent, on the word of the third: Pledger and HeldPledges.
 *
 * All that the replica could forget, and the witness not know, it did together with the absent one.
 * `dealt` counts that: entries and votes alike. A pledge says how much it was, and that it will not
 * grow. Messages come late or never, and any restart may bring an old disk. Checks that a pledge which
 * opens the gate covers all those dealings.
 *
 * Each BROKEN_ name drops one precaution, and must make the check fail.
 */
#define MOST 2
#define TICKETS 6

byte dealt;
bool isUp = true, shuns;
byte pledged, known;              /* the replica's memory */
bool holds;
byte held, ticket = 1;            /* the witness's memory */
byte sentTicket[2], sentDealt[2]; /* pledges on their way */

inline send(slot) { sentTicket[slot] = known; sentDealt[slot] = pledged }

inline deliver(slot) {
  if
#if defined(BROKEN_A_PLEDGE_NEEDS_NO_TICKET)
  :: sentTicket[slot] != 0 ->
#else
  :: sentTicket[slot] == ticket ->
#endif
     holds = true; held = sentDealt[slot]
  :: else
  fi
}

active proctype group() {
end:
  do
  :: d_step { isUp && !shuns && dealt < MOST -> dealt++ }
  :: d_step { isUp && !shuns -> shuns = true; pledged = dealt }
  :: d_step { isUp && shuns -> known = ticket }
  :: d_step { isUp && shuns -> send(0) }
  :: d_step { isUp && shuns -> send(1) }
  :: d_step { deliver(0) }
  :: d_step { deliver(1) }
  :: d_step { /* The witness restarts, or takes a withdrawal whose answer is lost. */
       ticket < TICKETS -> ticket++; holds = false }
  :: d_step { /* It answers a withdrawal. */
       isUp && shuns && ticket < TICKETS -> ticket++; holds = false; shuns = false }
#if defined(BROKEN_A_WITHDRAWAL_NEEDS_NO_ANSWER)
  :: shuns = false
#endif
  :: d_step { isUp -> isUp = false; shuns = false; known = 0; pledged = 0 }
  :: d_step { /* It starts, and recalls its pledge. With none, it waits for the absent one's answer. */
       !isUp && ticket < TICKETS ->
#if !defined(BROKEN_A_RECALL_KEEPS_THE_TICKET)
       ticket++;
#endif
       assert(!holds || held >= dealt);
#if !defined(BROKEN_A_RESTART_ENDS_THE_PLEDGE)
       shuns = holds;
#endif
       pledged = held; isUp = true }
  od
}
