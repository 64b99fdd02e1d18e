package obligo.node.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Directory;
import obligo.node.deployment.ProcessSpec;
import obligo.sources.settings.Source;
import obligo.storage.SerialThread;
import obligo.storage.Transport;

/**
 * Runs a {@link ProcessWatch} over the copy port, if any source could be misled by a post that
 * hangs.
 *
 * <pre>
 * request = TAG process
 * reply   = nothing
 * </pre>
 */
final class SilenceCalls implements AutoCloseable {
  private static final int TAG = CallKind.SILENCE.tag();

  private static final long TICK_MS = 100;
  private static final long PATIENCE_MS = 5000;

  final ProcessWatch watch;
  private final String self;
  private final Cluster cluster;
  private final Transport transport;

  private final ScheduledThreadPoolExecutor thread =
      new SerialThread(Thread.ofPlatform().daemon().name("process-watch"));

  SilenceCalls(
      String self, Cluster cluster, Directory directory, Transport transport, ClockCalls clocks) {
    this.self = self;
    this.cluster = cluster;
    this.transport = transport;

    watch =
        new ProcessWatch(
            self,
            () -> directory.deployment().processes().stream().map(ProcessSpec::name).toList(),
            clocks::timeAt,
            this::announce,
            () -> System.nanoTime() / 1_000_000);
  }

  void start() {
    if (!cluster.sources().isEmpty()) {
      var _ = thread.scheduleWithFixedDelay(this::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void tick() {
    if (guessingNodes().findAny().isPresent()) {
      watch.tick();
    }
  }

  private Stream<Integer> guessingNodes() {
    return cluster.sources().all().stream()
        .filter(Source::guessesAboutPosts)
        .flatMap(source -> source.nodes().stream());
  }

  CompletableFuture<byte[]> serve(byte[] request) {
    var in = new ByteReader(request);
    var _ = in.readVarint();
    watch.hear(in.readText());
    return CompletableFuture.completedFuture(new byte[0]);
  }

  private void announce(String silentProcess) {
    watch.hear(silentProcess);
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeText(silentProcess);
    byte[] request = out.toByteArray();
    guessingNodes()
        .flatMap(node -> cluster.seats().of(node).stream())
        .distinct()
        .filter(seat -> !seat.equals(self) && !seat.equals(silentProcess))
        .forEach(
            seat -> {
              var _ =
                  transport.call(seat, TAG, request).orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
            });
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
