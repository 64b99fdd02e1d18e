package obligo.monitor.pool;

import java.util.function.Consumer;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;

/**
 * What nodes and hubs say about pools. A hub gives each member and each owner of a pool a ticket of
 * its own, and never gives a number twice, so a note about an ended arrangement is simply ignored.
 *
 * <pre>
 * note = kind, ticket, body
 * </pre>
 */
enum Note {
  /** From an owner: obligations. */
  ASKS,
  /** To an owner: answers. */
  ANSWERS,
  /** From a member: how many more epochs this covers, whether they are a gap, and their events. */
  FEED,
  /** Either way: the ticket is void. */
  END,
  /** From a member, with no ticket: a subject, and how many obligations an epoch it is asked. */
  WANT,
  /** To a member: a subject, and the epoch from which to feed it. */
  SUBSCRIBE,
  /** To an owner: a subject, and the first epoch that it may be asked about. */
  OFFER;

  static Note read(BitReader in) {
    return values()[in.readAtMost(values().length - 1)];
  }

  static byte[] end(long ticket) {
    return END.write(ticket, _ -> {});
  }

  byte[] write(long ticket, Consumer<BitWriter> body) {
    BitWriter out = new BitWriter();
    out.writeSmall(ordinal());
    out.writeNear(ticket, 3);
    body.accept(out);
    return out.finish();
  }

  static long readTicket(BitReader in) {
    return in.readNear(3);
  }
}
