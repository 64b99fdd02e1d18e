package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.transport.Address;
import obligo.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Carries all the sessions between two monitors over their one stream, so that a hub's {@linkplain
 * Shard shards} cost no packets of their own.
 *
 * <pre>
 * message = main-message | part...          a session's own message begins with a zero bit
 * part    = 2:2 from-shard:3 to-shard:3  length  message
 * </pre>
 */
final class Multiplexer implements Transport.Listener {
  private static final int PART = 0x80;
  private static final int SHARD_BITS = 3;

  private record Part(int from, int to, byte[] message) {}

  private final Sessions main;
  private final Sessions.Host host;

  Multiplexer(Sessions main, Sessions.Host host) {
    this.main = main;
    this.host = host;
  }

  @Override
  public boolean deliver(int peer, byte[] message) {
    List<Part> parts = split(peer, message);
    for (Part part : parts) {
      if (!Session.canBeRead(part.message, main.rulebook())) {
        return false;
      }
    }
    if (main.isNode(peer)) {
      main.policy().heardFromNode();
    }
    for (Part part : parts) {
      if (part.to == Shard.MAIN) {
        main.with(peer, part.from).read(part.message);
      } else {
        host.shard(part.to).post(peer, part.message);
      }
    }
    return true;
  }

  @Override
  public boolean hasMessage(int peer) {
    for (Shard shard : host.shards()) {
      if (shard.hasMessage(peer)) {
        return true;
      }
    }
    for (int shard = Shard.MAIN; shard <= Shard.LAST; shard++) {
      if (withMessage(peer, shard) != null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public byte[] takeMessage(int peer) {
    List<Part> parts = new ArrayList<>();
    for (Shard shard : host.shards()) {
      if (shard.hasMessage(peer)) {
        parts.add(new Part(shard.number(), Shard.MAIN, shard.takeMessage(peer)));
      }
    }
    // The main session is read last, since its notices can make its reader start streams afresh.
    for (int shard = Shard.LAST; shard >= Shard.MAIN; shard--) {
      Session session = withMessage(peer, shard);
      if (session != null) {
        parts.add(new Part(Shard.MAIN, shard, session.write()));
      }
    }
    return join(parts);
  }

  @Override
  public void restarted(int peer) {
    host.shards().forEach(shard -> shard.restarted(peer));
    main.restarted(peer);
  }

  @Override
  public void logMessage(Address from, byte[] message) {
    host.logMessage(from, message);
  }

  @Override
  public void enclose(int peer, Consumer<byte[]> logMessages) {
    host.enclose(peer, logMessages);
  }

  private @Nullable Session withMessage(int peer, int shard) {
    Session session = main.ifBegun(peer, shard);
    return session != null && session.hasMessage() ? session : null;
  }

  private static byte[] join(List<Part> parts) {
    Part first = parts.getFirst();
    if (first.from == Shard.MAIN && first.to == Shard.MAIN) {
      return first.message;
    }
    var out = new ByteWriter();
    for (Part part : parts) {
      out.writeByte(headOf(part.from, part.to));
      out.writeBytes(part.message);
    }
    return out.toByteArray();
  }

  private static int headOf(int from, int to) {
    return PART | from << SHARD_BITS | to;
  }

  private List<Part> split(int peer, byte[] message) {
    if (message.length == 0 || (message[0] & PART) == 0) {
      return List.of(new Part(Shard.MAIN, Shard.MAIN, message));
    }
    List<Part> parts = new ArrayList<>();
    for (var in = new ByteReader(message); in.hasMore(); ) {
      int head = in.readByte();
      int from = head >>> SHARD_BITS & Shard.LAST;
      int to = head & Shard.LAST;
      if (head != headOf(from, to)
          || (from != Shard.MAIN && (to != Shard.MAIN || main.isNode(peer)))
          || (to != Shard.MAIN && main.isNode(main.self()))) {
        throw new BadInput("In a message, a part belongs to no session");
      }
      parts.add(new Part(from, to, in.readBytes()));
    }
    return parts;
  }
}
