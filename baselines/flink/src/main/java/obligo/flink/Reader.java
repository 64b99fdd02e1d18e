package obligo.flink;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.connector.base.source.reader.synchronization.FutureCompletingBlockingQueue;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.util.IOUtils;

/**
 * Reads some nodes. It sends a forwarder the {@link Position} that it wants, and gets a length and
 * a message for each epoch from there on. A message seals its epoch, and the watermark follows the
 * slowest node's seal at once.
 */
final class Reader implements SourceReader<Step, Position> {
  private static final int QUEUED_EPOCHS = 256;

  private record Epoch(Position position, List<Step> steps) {}

  private final int port;
  private final FutureCompletingBlockingQueue<Epoch> arrived =
      new FutureCompletingBlockingQueue<>(QUEUED_EPOCHS);
  private final Map<Integer, Position> next = new HashMap<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final ExecutorService fetchers = Executors.newCachedThreadPool();
  private volatile Exception failure;
  private int watermark = -1;

  Reader(int port) {
    this.port = port;
  }

  @Override
  public InputStatus pollNext(ReaderOutput<Step> out) throws Exception {
    if (failure != null) {
      throw failure;
    }
    Epoch epoch = arrived.poll();
    if (epoch == null) {
      return InputStatus.NOTHING_AVAILABLE;
    }
    epoch.steps().forEach(out::collect);
    Position read = epoch.position();
    next.put(read.node(), new Position(read.node(), read.epoch() + 1));
    int sealed = next.values().stream().mapToInt(Position::epoch).min().orElseThrow() - 1;
    if (sealed > watermark) {
      watermark = sealed;
      out.emitWatermark(new Watermark(sealed));
    }
    return InputStatus.MORE_AVAILABLE;
  }

  @Override
  public void addSplits(List<Position> positions) {
    for (Position position : positions) {
      next.put(position.node(), position);
      try {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        fetchers.execute(() -> fetch(socket, position));
      } catch (IOException refused) {
        throw new UncheckedIOException(refused);
      }
    }
  }

  /** Decodes here too, so that a settlement node's large messages hold up no other node's. */
  private void fetch(Socket socket, Position from) {
    try (var decoder = new Decoder(from.node())) {
      socket.getOutputStream().write(from.bytes());
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      for (int epoch = from.epoch(); ; epoch++) {
        List<Step> steps = decoder.read(in, epoch);
        arrived.put(from.node(), new Epoch(new Position(from.node(), epoch), steps));
      }
    } catch (IOException | InterruptedException | RuntimeException problem) {
      failure = problem;
      arrived.notifyAvailable();
    }
  }

  @Override
  public List<Position> snapshotState(long checkpoint) {
    return List.copyOf(next.values());
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return arrived.getAvailabilityFuture();
  }

  @Override
  public void start() {}

  @Override
  public void notifyNoMoreSplits() {}

  @Override
  public void close() throws Exception {
    fetchers.shutdownNow();
    IOUtils.closeAll(sockets);
  }
}
