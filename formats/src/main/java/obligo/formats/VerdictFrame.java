package obligo.formats;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.model.Epochs;
import obligo.model.Schema;
import obligo.model.Topology;

/**
 * One piece of the binary answer to {@code GET /v1/verdicts}.
 *
 * <pre>
 * stream = Start (Version | Verdicts | KeepAlive | Missing)* (End | Refusal)    a followed one has no End
 * frame  = length (4 bytes) kind (1 byte) the record's components, in order
 *
 * Start has the header of the format before its components.
 * </pre>
 */
public sealed interface VerdictFrame {
  String CONTENT_TYPE = "application/x-obligo-verdicts";

  /** A server with nothing to send says so this often, so that silence means failure. */
  int KEEP_ALIVE_MILLIS = 250;

  /** Says how to read what follows. */
  record Start(int partitions, Vocabulary vocabulary) implements VerdictFrame {}

  /**
   * The names of the rules, by number, and the events, that are in force from an epoch on. The
   * names of removed rules follow, since a late event can have their verdicts. It comes before any
   * verdict of these epochs, and may come again, perhaps with more nodes.
   */
  record Version(int number, long start, List<String> rules, Schema schema, List<String> nodes)
      implements VerdictFrame {
    /** One that has no other nodes than the stream's start, and so lists none. */
    public Version(int number, long start, List<String> rules, Schema schema) {
      this(number, start, rules, schema, List.of());
    }

    public Version withNodes(List<String> more) {
      return new Version(number, start, rules, schema, more);
    }

    public Topology topology() {
      return new Topology(nodes, Map.of());
    }
  }

  /**
   * A partition's verdicts from the one numbered {@code first}. The partition's next frame begins
   * at {@link #next}, so a block of which a filter left nothing is still sent. A read that has not
   * begun in a partition is first sent an empty one, which says where it begins.
   *
   * @param history the {@linkplain LogPosition history id} of the last, and of all that no filter
   *     has left out
   */
  record Verdicts(int partition, long first, int history, VerdictBlock block)
      implements VerdictFrame {
    public static Verdicts beginning(int partition, LogPosition at) {
      return new Verdicts(partition, at.count(), at.history(), new VerdictBlock.Builder().build());
    }

    /** The place after so many of its verdicts, counting those that a filter has left out. */
    public LogPosition after(int covered) {
      return new LogPosition(first + covered, history);
    }

    public LogPosition end() {
      return after(block.span());
    }

    public long next() {
      return first + block.span();
    }

    /** What is left from the verdict numbered {@code from} on, and passes the filter. */
    public Verdicts select(long from, VerdictFilter filter) {
      int skip = (int) Math.max(0, Math.min(from - first, block.span()));
      return new Verdicts(partition, first + skip, history, block.select(skip, filter));
    }
  }

  /** The server is alive, and has nothing new. */
  record KeepAlive() implements VerdictFrame {}

  /**
   * A followed stream has had nothing from a partition for a while, though another process may
   * reach it. This is repeated for as long as that lasts.
   */
  record Missing(int partition, String reason) implements VerdictFrame {}

  /** Everything has been sent. A stream that stops without it has failed. */
  record End() implements VerdictFrame {}

  /** The cursor is refused, and the stream had begun before its partition could say so. */
  record Refusal(String reason) implements VerdictFrame {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter(this instanceof Verdicts v ? v.block.bytes().length + 64 : 64);
    out.writeRaw(new byte[Integer.BYTES], 0, Integer.BYTES);
    if (this instanceof Start start) {
      out.writeByte('S');
      Format.VERDICT_STREAM.writeHeader(out);
      out.writeVarint(start.partitions);
      out.writeText(SchemaJson.toText(start.vocabulary));
    } else if (this instanceof Version version) {
      out.writeByte('R');
      out.writeVarint(version.number);
      out.writeVarint(version.start);
      out.writeVarint(version.rules.size());
      version.rules.forEach(out::writeText);
      out.writeText(SchemaJson.toText(new Vocabulary(version.schema, version.topology())));
    } else if (this instanceof Verdicts verdicts) {
      out.writeByte('V');
      out.writeVarint(verdicts.partition);
      out.writeVarint(verdicts.first);
      out.writeVarint(verdicts.history);
      out.writeBytes(verdicts.block.bytes());
    } else if (this instanceof Missing missing) {
      out.writeByte('M');
      out.writeVarint(missing.partition);
      out.writeText(missing.reason);
    } else if (this instanceof Refusal refusal) {
      out.writeByte('X');
      out.writeText(refusal.reason);
    } else {
      out.writeByte(this instanceof End ? 'E' : 'K');
    }
    return ByteBuffer.wrap(out.toByteArray()).putInt(0, out.size() - Integer.BYTES).array();
  }

  /** Waits for the next frame. Throws {@link EOFException} if the stream stops first. */
  static VerdictFrame read(InputStream stream) throws IOException {
    int length = new DataInputStream(stream).readInt();
    byte[] frame = stream.readNBytes(Math.max(length, 0));
    if (frame.length < length) {
      throw new EOFException("the stream stops inside a frame");
    }
    ByteReader in = new ByteReader(frame);
    VerdictFrame read =
        switch (in.readByte()) {
          case 'S' -> readStart(in);
          case 'R' -> readVersion(in);
          case 'V' ->
              new Verdicts(
                  in.readInt(),
                  in.readAtMost(1L << 62),
                  in.readInt(),
                  new VerdictBlock(in.readBytes()));
          case 'K' -> new KeepAlive();
          case 'M' -> new Missing(in.readInt(), in.readText());
          case 'E' -> new End();
          case 'X' -> new Refusal(in.readText());
          default -> throw in.bad("no such kind of frame");
        };
    in.expectEnd();
    return read;
  }

  private static Start readStart(ByteReader in) {
    try {
      Format.VERDICT_STREAM.readHeader(in);
    } catch (UnreadableData e) {
      throw new UnreadableData("the stream of verdicts", e);
    }
    return new Start(in.readBelow(1 << 16), SchemaJson.fromText(in.readText()));
  }

  private static Version readVersion(ByteReader in) {
    int number = in.readInt();
    long start = in.readAtMost(Epochs.FOREVER);
    List<String> rules = readNames(in);
    Vocabulary declared = SchemaJson.fromText(in.readText());
    return new Version(number, start, rules, declared.schema(), declared.topology().nodes());
  }

  private static List<String> readNames(ByteReader in) {
    List<String> names = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      names.add(in.readText());
    }
    return List.copyOf(names);
  }
}
