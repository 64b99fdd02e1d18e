package obligo.storage.raft;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What the other two seats have {@linkplain Pledger pledged} here. It is kept only in memory, so it
 * is never out of date. A pledge needs the present ticket, so that one which was delayed cannot
 * undo a withdrawal or a recall. The tickets are kept with the {@link Floor}, since they also vouch
 * for the others' floors.
 *
 * <pre>
 * request = MAKE ticket standing | MAKE 0 | WITHDRAW | RECALL        MAKE 0 only asks
 * reply   = ticket is-held standing?
 * </pre>
 */
final class HeldPledges {
  static final int MAKE = 0;
  static final int WITHDRAW = 1;
  static final int RECALL = 2;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Floor floor;
  private final Map<Integer, Standing> held = new HashMap<>();
  private final Set<Integer> started = new HashSet<>();

  HeldPledges(Floor floor) {
    this.floor = floor;
  }

  /** Whether that seat has started since the last call, and so may have lost its own tickets. */
  synchronized boolean takeStartOf(int seat) {
    return started.remove(seat);
  }

  synchronized boolean has(int seat) {
    return held.containsKey(seat);
  }

  synchronized byte[] serve(int sender, ByteReader request) {
    int step = request.readBelow(RECALL + 1);
    if (step != MAKE || floor.ticketFor(sender) == 0) {
      floor.holdTicketFor(sender, RANDOM.nextLong(1, Long.MAX_VALUE));
    }
    long ticket = floor.ticketFor(sender);
    if (step == RECALL) {
      started.add(sender);
    } else if (step == WITHDRAW) {
      held.remove(sender);
    } else if (request.readVarint() == ticket) {
      held.put(sender, Standing.read(request));
    }
    Standing pledge = held.get(sender);
    ByteWriter out = new ByteWriter(32);
    out.writeVarint(ticket);
    out.writeBool(pledge != null);
    if (pledge != null) {
      pledge.write(out);
    }
    return out.toByteArray();
  }
}
