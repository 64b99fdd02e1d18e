package obligo.monitor.pool;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import obligo.model.Epochs;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;

/**
 * What nodes and hubs say about pools. A hub gives each member and each owner of a pool a ticket of
 * its own, and never gives one node a number twice, so a note about an ended arrangement is simply
 * ignored.
 *
 * <pre>
 * note = kind, the fields in their order, [padding, body]
 * </pre>
 */
sealed interface Note {
  /**
   * From a member that would rather feed. The figures are this hub's share, in a hundred epochs.
   *
   * @param askingBytes what the obligations cost now
   */
  record Want(Subject.Name subject, int obligations, int askingBytes, int feedingBytes)
      implements Note {
    static final int EPOCHS = 100;
  }

  /**
   * To a member: feed this subject.
   *
   * @param from the earliest epoch that is of use
   * @param withPast whether to begin there even if it is over, as far as the journal allows
   */
  record Subscribe(long ticket, Subject.Name subject, long from, boolean withPast)
      implements Note {}

  /**
   * From a member: the epochs from {@code epoch} up to {@code next}, of which only the first can
   * have events. The first note covers none, and only says where the feed begins.
   */
  record Feed(long ticket, long epoch, long next, boolean gap, byte[] events) implements Note {}

  /** To an owner: this subject may be asked about. */
  record Offer(long ticket, Subject.Name subject) implements Note {}

  /** From an owner, obligations and whom each is about. To it, answers and news of the roll. */
  record Letter(long ticket, byte[] body) implements Note {}

  /** Either way: the ticket is void. */
  record End(long ticket) implements Note {}

  default byte[] encode() {
    BitWriter out = new BitWriter();
    switch (this) {
      case Letter(long ticket, byte[] body) -> {
        begin(0, ticket, out);
        writeBody(body, out);
      }
      case Feed(long ticket, long epoch, long next, boolean gap, byte[] events) -> {
        begin(1, ticket, out);
        out.writeLong(epoch);
        out.writeSmall(next == FOREVER ? 0 : next - epoch + 1);
        out.write(gap);
        writeBody(events, out);
      }
      case End(long ticket) -> begin(2, ticket, out);
      case Offer(long ticket, Subject.Name subject) -> {
        begin(3, ticket, out);
        subject.write(out);
      }
      case Subscribe(long ticket, Subject.Name subject, long from, boolean withPast) -> {
        begin(4, ticket, out);
        subject.write(out);
        out.writeLong(from);
        out.write(withPast);
      }
      case Want(Subject.Name subject, int obligations, int askingBytes, int feedingBytes) -> {
        begin(5, 0, out);
        subject.write(out);
        out.writeSmall(obligations);
        out.writeSmall(askingBytes);
        out.writeSmall(feedingBytes);
      }
    }
    return out.finish();
  }

  static Note decode(byte[] bytes) {
    BitReader in = new BitReader(bytes);
    int kind = in.readAtMost(5);
    long ticket = in.readNear(3);
    return switch (kind) {
      case 0 -> new Letter(ticket, readBody(bytes, in));
      case 1 -> {
        long epoch = readEpoch(in);
        long length = in.readSmall();
        in.require(length <= 2 * Epochs.MAX - epoch);
        long next = length == 0 ? FOREVER : epoch + length - 1;
        yield new Feed(ticket, epoch, next, in.readBit(), readBody(bytes, in));
      }
      case 2 -> new End(ticket);
      case 3 -> new Offer(ticket, Subject.Name.read(in));
      case 4 -> new Subscribe(ticket, Subject.Name.read(in), readEpoch(in), in.readBit());
      default -> new Want(Subject.Name.read(in), readInt(in), readInt(in), readInt(in));
    };
  }

  private static void begin(int kind, long ticket, BitWriter out) {
    out.writeSmall(kind);
    out.writeNear(ticket, 3);
  }

  private static void writeBody(byte[] body, BitWriter out) {
    out.finish();
    out.writeBytes(body);
  }

  private static byte[] readBody(byte[] bytes, BitReader in) {
    return Arrays.copyOfRange(bytes, in.position(), bytes.length);
  }

  private static int readInt(BitReader in) {
    return in.readAtMost(Integer.MAX_VALUE);
  }

  private static long readEpoch(BitReader in) {
    long epoch = in.readLong();
    in.require(epoch >= 0 && epoch <= 2 * Epochs.MAX);
    return epoch;
  }
}
