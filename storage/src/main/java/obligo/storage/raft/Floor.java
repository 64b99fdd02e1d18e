package obligo.storage.raft;

import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A term and an entry that cover all that this replica has promised. They are kept {@linkplain
 * FloorFiles in the machine's memory}, which outlasts the process and is not put back with a disk.
 * So they can stand for an absent seat's answer at the {@link RecoveryBarrier}.
 *
 * <p>That holds only if the replica has not run elsewhere meanwhile. Every start changes the
 * {@linkplain HeldPledges ticket} that a witness holds for it, so the witness vouches for a floor
 * that knows the present one. The model is control/models/floor.pml.
 *
 * <pre>
 * cells = which-copy copy copy                             longs
 * copy  = term last.term (last.index + 1) ticket-at*3 ticket-for*3      by seat, and 0 for none
 * </pre>
 */
public final class Floor {
  private static final int SEATS = 3;
  private static final int TICKETS_AT = 3;
  private static final int TICKETS_FOR = TICKETS_AT + SEATS;
  private static final int COPY_CELLS = TICKETS_FOR + SEATS;

  /** So many zeros are a floor that nobody vouches for. */
  static final int CELLS = 1 + 2 * COPY_CELLS;

  private final LongBuffer cells;
  private final long[] ticketsAt = new long[SEATS];
  private final long[] ticketsFor = new long[SEATS];
  private final long[] ticketsHeard = new long[SEATS];
  private final boolean[] vouches = new boolean[SEATS];
  private Standing beforeThisStart;
  private long term;
  private TermIndex last = TermIndex.INITIAL_VALUE;
  private boolean hasPassedABarrier;

  Floor(LongBuffer cells) {
    this.cells = cells;
    int at = startOf(cells.get(0));
    long index = cells.get(at + 2) - 1;
    beforeThisStart =
        Standing.floor(
            cells.get(at),
            index < 0 ? TermIndex.INITIAL_VALUE : TermIndex.valueOf(cells.get(at + 1), index));
    cells.get(at + TICKETS_AT, ticketsAt).get(at + TICKETS_FOR, ticketsFor);
  }

  /** One that ends with the process. */
  public static Floor inTheHeap() {
    return new Floor(LongBuffer.allocate(CELLS));
  }

  boolean outlastsTheProcess() {
    return cells.isDirect();
  }

  /** Comes before a vote is asked for or given. */
  void raise(long promisedTerm) {
    raise(promisedTerm, TermIndex.INITIAL_VALUE);
  }

  /** Comes before this replica's copy of an entry can count towards a commit. */
  synchronized void raise(long promisedTerm, TermIndex entry) {
    boolean isLater = entry.compareTo(last) > 0;
    if (isLater || promisedTerm > term) {
      term = Math.max(term, promisedTerm);
      last = isLater ? entry : last;
      write();
    }
  }

  /** A barrier is open, and has found that this covers all that was promised before. */
  synchronized void beginAt(Standing covering) {
    beforeThisStart = covering;
    hasPassedABarrier = true;
    for (int seat = 0; seat < SEATS; seat++) {
      ticketsAt[seat] = ticketsHeard[seat] == 0 ? ticketsAt[seat] : ticketsHeard[seat];
    }
    write();
  }

  synchronized Optional<Standing> vouchedBy(int witness) {
    return vouches[witness] ? Optional.of(standing()) : Optional.empty();
  }

  /** Whether the witness's present ticket might show that it vouches. */
  synchronized boolean awaitsTheWordOf(int witness) {
    return ticketsAt[witness] != 0 && !vouches[witness];
  }

  /** The witness now holds that ticket for this replica. */
  synchronized void noteTicketAt(int witness, long ticket) {
    vouches[witness] |= ticket != 0 && ticket == ticketsAt[witness];
    ticketsHeard[witness] = ticket;
    if (hasPassedABarrier || vouches[witness]) {
      ticketsAt[witness] = ticket;
      write();
    }
  }

  /** Comes before a pledge about that seat, by which a start elsewhere can go unseen by it. */
  synchronized void forgetTicketAt(int absent) {
    vouches[absent] = false;
    ticketsHeard[absent] = 0;
    ticketsAt[absent] = 0;
    write();
  }

  /** The ticket that this replica holds as that seat's witness, or 0. */
  synchronized long ticketFor(int seat) {
    return ticketsFor[seat];
  }

  synchronized void holdTicketFor(int seat, long ticket) {
    ticketsFor[seat] = ticket;
    write();
  }

  private Standing standing() {
    return Standing.floor(term, last).atLeast(beforeThisStart);
  }

  /**
   * The process may be killed between any two stores, so they go to the copy that is not in use.
   */
  private void write() {
    long spare = 1 - cells.get(0);
    int at = startOf(spare);
    Standing floor = standing();
    cells.put(at, floor.term());
    cells.put(at + 1, floor.last().getTerm()).put(at + 2, floor.last().getIndex() + 1);
    cells.put(at + TICKETS_AT, ticketsAt).put(at + TICKETS_FOR, ticketsFor);
    VarHandle.fullFence();
    cells.put(0, spare);
    VarHandle.fullFence();
  }

  private static int startOf(long copy) {
    return 1 + (int) copy * COPY_CELLS;
  }
}
