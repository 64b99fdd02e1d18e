package obligo.node.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import obligo.formats.CursorRefused;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import obligo.model.BadInput;
import obligo.node.host.StreamCalls;

/**
 * Another replica of a partition, read on its copy port. The leader's own {@link LocalTap} serves,
 * so it refuses whatever it would over HTTP.
 *
 * <pre>
 * stream = SERVED missing-before frame* | (HALTED | BAD_CURSOR | BAD_QUERY) reason
 * </pre>
 */
public record CopyLinkTap(StreamCalls calls, String process) implements Tap {
  private static final int SERVED = 0;
  private static final int HALTED = 1;
  private static final int BAD_CURSOR = 2;
  private static final int BAD_QUERY = 3;

  @Override
  public Frames open(VerdictQuery query) throws IOException {
    var in = new DataInputStream(calls.open(process, query.toQueryString(), query.silenceMillis()));
    int outcome = in.readByte();
    if (outcome == SERVED) {
      return new Pulled(in.readLong(), in);
    }
    try (in) {
      String reason = in.readUTF();
      if (outcome == HALTED) {
        throw new Halted(reason);
      }
      throw outcome == BAD_CURSOR ? new CursorRefused(reason) : new BadInput(reason);
    }
  }

  private record Pulled(long lostBefore, DataInputStream in) implements Frames {
    @Override
    public VerdictFrame next() throws IOException {
      return VerdictFrame.read(in);
    }

    @Override
    public OptionalLong missingBefore() {
      return lostBefore == 0 ? OptionalLong.empty() : OptionalLong.of(lostBefore);
    }

    @Override
    public void close() {
      try {
        in.close();
      } catch (IOException unreachable) {
        // The other end forgets it in time.
      }
    }
  }

  /** The other end, given a process's own replicas by their partitions. */
  public static StreamCalls.Opener serving(IntFunction<Tap> replicas) {
    return question -> {
      VerdictQuery query =
          VerdictQuery.parse(
              Arrays.stream(question.split("&", -1))
                  .map(pair -> pair.split("=", 2))
                  .collect(Collectors.toMap(it -> it[0], it -> URLDecoder.decode(it[1], UTF_8))));
      try {
        return new Sent(replicas.apply(query.partition().orElseThrow()).open(query));
      } catch (Halted e) {
        return refusal(HALTED, e);
      } catch (CursorRefused e) {
        return refusal(BAD_CURSOR, e);
      } catch (BadInput e) {
        return refusal(BAD_QUERY, e);
      }
    };
  }

  private static StreamCalls.Source refusal(int outcome, Exception why) {
    return () -> {
      var bytes = new ByteArrayOutputStream();
      var out = new DataOutputStream(bytes);
      out.writeByte(outcome);
      out.writeUTF(String.valueOf(why.getMessage()));
      return bytes.toByteArray();
    };
  }

  private static final class Sent implements StreamCalls.Source {
    private final Frames frames;
    private boolean hasBegun;

    Sent(Frames frames) {
      this.frames = frames;
    }

    /** Each call takes a round trip, so it gets all that has been read. */
    @Override
    public byte[] next() throws IOException {
      var bytes = new ByteArrayOutputStream();
      var out = new DataOutputStream(bytes);
      if (!hasBegun) {
        hasBegun = true;
        out.writeByte(SERVED);
        out.writeLong(frames.missingBefore().orElse(0));
        return bytes.toByteArray();
      }
      try {
        do {
          out.write(frames.next().encode());
        } while (frames.hasReady());
      } catch (CursorRefused e) {
        out.write(new VerdictFrame.Refusal(String.valueOf(e.getMessage())).encode());
      }
      return bytes.toByteArray();
    }
  }
}
