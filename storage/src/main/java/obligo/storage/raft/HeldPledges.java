package obligo.storage.raft;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What the other two seats have {@linkplain Pledger pledged} here. It is kept only in memory, so it
 * is never out of date. A pledge needs the present ticket, so that one which was delayed cannot
 * undo a withdrawal or a recall.
 *
 * <pre>
 * request = MAKE ticket standing | WITHDRAW | RECALL
 * reply   = ticket is-held standing?
 * </pre>
 */
final class HeldPledges {
  static final int MAKE = 0;
  static final int WITHDRAW = 1;
  static final int RECALL = 2;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Map<Integer, Long> tickets = new HashMap<>();
  private final Map<Integer, Standing> held = new HashMap<>();

  synchronized boolean has(int seat) {
    return held.containsKey(seat);
  }

  synchronized byte[] serve(int sender, ByteReader request) {
    int step = request.readBelow(RECALL + 1);
    if (step != MAKE) {
      tickets.remove(sender);
    }
    long ticket = tickets.computeIfAbsent(sender, _ -> RANDOM.nextLong(1, Long.MAX_VALUE));
    if (step == WITHDRAW) {
      held.remove(sender);
    } else if (step == MAKE && request.readVarint() == ticket) {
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
