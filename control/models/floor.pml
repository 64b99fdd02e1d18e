/*
 * How a replica restarts while a second is absent, by a floor in its machine's memory: Floor, FloorFiles and Pledger.
 *
 * `dealt` counts the replica's promises: entries and votes alike. It may run in either of two places,
 * each with a memory of its own. A place is a machine, a container, a user, or a release that keeps
 * no floor. Its disk may be old at any start, so the mark there proves nothing. The disks of the other
 * two, its witnesses, are then sound. Tickets are random, so only their equality is modelled.
 * Checks that a floor which a witness has vouched for covers every promise, and that
 * a replica which goes on by it keeps any pledge that it has made (pledge.pml).
 *
 * Each BROKEN_ name drops one precaution, and must make the check fail.
 */
#define MOST 2
#define NOBODY 2
#define AT(place, seat) (2 * (place) + (seat))

byte dealt;
byte floor[2];
bool fits[4];      /* A place's floor has the ticket that a witness now holds. */
bool fitsLeft[4];  /* Or the one in a memory that the witness has left behind. */
bool holds[2];     /* The witness holds a pledge about the other. */

bool isUp, isOpen; /* the process's own memory */
bool heard[2], knows[2], vouches[2];
byte here, shunned = NOBODY;

inline changeTicket(seat) { fits[AT(0, seat)] = false; fits[AT(1, seat)] = false; knows[seat] = false }

inline forgetTicket(seat) {
#if !defined(BROKEN_A_PLEDGE_KEEPS_THE_ABSENT_ONES_TICKET)
  fits[AT(here, seat)] = false; fitsLeft[AT(here, seat)] = false;
#endif
  shunned = seat
}

inline keepTicket(seat) {
  if
#if defined(BROKEN_ONE_WITNESS_VOUCHES_FOR_THE_OTHERS_TICKET)
  :: knows[seat] && shunned != seat && (isOpen || vouches[0] || vouches[1]) ->
#else
  :: knows[seat] && shunned != seat && (isOpen || vouches[seat]) ->
#endif
     fits[AT(here, seat)] = true
  :: else
  fi
}

inline actAs(seat) {
  if
  :: d_step { /* It is asked for its ticket. */
       isUp ->
       if
#if defined(BROKEN_A_FLOOR_NEEDS_NO_WITNESS)
       :: !isOpen && floor[here] > 0 ->
#else
       :: !isOpen && fits[AT(here, seat)] ->
#endif
          assert(floor[here] >= dealt); vouches[seat] = true
       :: else
       fi;
       knows[seat] = true }
  :: d_step { /* It answers a recall, and then the barrier. */
       isUp && !isOpen ->
#if !defined(BROKEN_A_RECALL_KEEPS_THE_TICKET)
       changeTicket(seat);
#endif
       knows[seat] = true; heard[seat] = true;
       if :: holds[seat] -> forgetTicket(1 - seat) :: else fi }
  :: d_step { isUp -> keepTicket(seat) }
  :: d_step { /* It reboots, or takes a recall whose answer is lost. */
       changeTicket(seat) }
  :: holds[seat] = false
  :: d_step { /* It goes on in another place. */
       fitsLeft[AT(0, seat)] = fits[AT(0, seat)]; fitsLeft[AT(1, seat)] = fits[AT(1, seat)];
       changeTicket(seat) }
#if defined(BROKEN_A_WITNESS_IGNORES_THE_MARK_ON_ITS_DISK)
  :: d_step { /* It comes back to the memory that it left. */
       fits[AT(0, seat)] = fitsLeft[AT(0, seat)]; fits[AT(1, seat)] = fitsLeft[AT(1, seat)] }
#endif
  :: d_step { isOpen && shunned == NOBODY -> forgetTicket(1 - seat); holds[seat] = true }
  :: d_step { isUp && shunned == 1 - seat -> changeTicket(seat); holds[seat] = false; shunned = NOBODY }
  :: d_step { /* The barrier opens: by both answers, a pledge or the floor. Its floor covers all. */
       isUp && !isOpen && heard[seat] && (heard[1 - seat] || shunned == 1 - seat || vouches[seat]) ->
#if !defined(BROKEN_A_FLOOR_BEGINS_AT_NOTHING)
       floor[here] = dealt;
#endif
       isOpen = true }
  fi
}

active proctype group() {
end:
  do
  :: actAs(0)
  :: actAs(1)
  :: d_step { isOpen && dealt < MOST ->
       assert((!holds[0] || shunned == 1) && (!holds[1] || shunned == 0));
       dealt++;
#if !defined(BROKEN_A_FLOOR_IS_RAISED_AFTER_THE_PROMISE)
       floor[here] = dealt
#endif
     }
  :: d_step { isOpen -> floor[here] = dealt }
  :: d_step { isUp ->
       isUp = false; isOpen = false; vouches[0] = false; vouches[1] = false; shunned = NOBODY;
       heard[0] = false; heard[1] = false; knows[0] = false; knows[1] = false }
  :: d_step { !isUp -> here = 1 - here }
  :: d_step { /* A reboot. */
       !isUp ->
#if !defined(BROKEN_A_FLOOR_OUTLASTS_A_REBOOT)
       fits[AT(here, 0)] = false; fits[AT(here, 1)] = false;
#endif
       floor[here] = 0 }
  :: d_step { !isUp -> isUp = true }
  od
}
