package obligo.node.host;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.Transport;

/**
 * Pulls a stream of bytes from another process on the copy port, a piece with each call. That port
 * works between replicas whichever of them can dial. A stream is given up at its first failure.
 *
 * <pre>
 * request = TAG stream (OPEN question | MORE | CLOSE)
 * reply   = the next bytes
 * </pre>
 */
public final class StreamCalls {
  private static final int TAG = CallKind.STREAM.tag();
  private static final int OPEN = 0;
  private static final int MORE = 1;
  private static final int CLOSE = 2;
  private static final int PIECE_BYTES = Transport.MAX_MESSAGE_BYTES / 4;

  /** Beyond this, the one that was read longest ago is forgotten, and its reader must ask anew. */
  private static final int MOST_STREAMS = 64;

  /** What is served. It holds nothing that must be closed. */
  @FunctionalInterface
  public interface Source {
    /** Returns some bytes within a few seconds. */
    byte[] next() throws IOException;
  }

  /** Makes the stream that a question asks for. */
  @FunctionalInterface
  public interface Opener {
    Source open(String question) throws IOException;
  }

  private static final class Served {
    final Source source;
    ByteBuffer unsent = ByteBuffer.allocate(0);

    Served(Source source) {
      this.source = source;
    }

    byte[] nextPiece() throws IOException {
      unsent = unsent.hasRemaining() ? unsent : ByteBuffer.wrap(source.next());
      byte[] piece = new byte[Math.min(PIECE_BYTES, unsent.remaining())];
      unsent.get(piece);
      return piece;
    }
  }

  private final Transport transport;
  private final SequencedMap<Long, Served> served = new LinkedHashMap<>();
  private volatile Opener opener =
      _ -> {
        throw new IOException("it is starting");
      };

  StreamCalls(Transport transport) {
    this.transport = transport;
  }

  public void serveWith(Opener streams) {
    opener = streams;
  }

  CompletableFuture<byte[]> serve(byte[] request) {
    var reply = new CompletableFuture<byte[]>();
    Thread.startVirtualThread(
        () -> {
          try {
            reply.complete(answer(new ByteReader(request)));
          } catch (IOException | RuntimeException e) {
            reply.completeExceptionally(e);
          }
        });
    return reply;
  }

  private byte[] answer(ByteReader in) throws IOException {
    var _ = in.readVarint();
    long id = in.readLong();
    int step = in.readInt();
    Served stream;
    synchronized (served) {
      stream = served.remove(id);
    }
    if (step == CLOSE) {
      return new byte[0];
    }
    stream = step == OPEN ? new Served(opener.open(in.readText())) : stream;
    if (stream == null) {
      throw new IOException("the stream has been forgotten");
    }
    byte[] piece = stream.nextPiece();
    synchronized (served) {
      served.put(id, stream);
      if (served.size() > MOST_STREAMS) {
        var _ = served.pollFirstEntry();
      }
    }
    return piece;
  }

  /** Nothing is asked before the first read. A read fails after so long without an answer. */
  public InputStream open(String process, String question, int silenceMs) {
    return new Pulled(process, question, silenceMs);
  }

  private final class Pulled extends InputStream {
    private final long id = ThreadLocalRandom.current().nextLong();
    private final String process;
    private final String question;
    private final int silenceMs;
    private ByteBuffer piece = ByteBuffer.allocate(0);
    private int step = OPEN;

    Pulled(String process, String question, int silenceMs) {
      this.process = process;
      this.question = question;
      this.silenceMs = silenceMs;
    }

    @Override
    public int read() throws IOException {
      return Byte.toUnsignedInt(filled().get());
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = length == 0 ? 0 : Math.min(length, filled().remaining());
      piece.get(into, offset, count);
      return count;
    }

    private ByteBuffer filled() throws IOException {
      try {
        for (; !piece.hasRemaining(); step = MORE) {
          piece = ByteBuffer.wrap(call(step).join());
        }
        return piece;
      } catch (CompletionException e) {
        throw new IOException(process + " does not serve this on its copy port", e);
      }
    }

    private CompletableFuture<byte[]> call(int kind) {
      var out = new ByteWriter();
      out.writeVarint(TAG);
      out.writeLong(id);
      out.writeVarint(kind);
      if (kind == OPEN) {
        out.writeText(question);
      }
      return transport
          .call(process, TAG, out.toByteArray())
          .orTimeout(silenceMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
      var _ = call(CLOSE);
    }
  }
}
