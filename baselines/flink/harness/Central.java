import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.Collector.Form;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.Meridian;

/** Flink's side of a run: the forwarders, the job and the subscriber. */
final class Central {
  private static final int CONNECT_MS = 60_000;
  private static final int PATIENCE_SECONDS = 30;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<Baseline>> weights = new ArrayList<>();

  /** Held until the end, since Flink takes a closed connection for a failure. */
  private final List<Socket> connections = new ArrayList<>();

  private final Plan plan;
  private final Schedule schedule;
  private final Form form;
  private final Judge judge;

  Central(Plan plan, Schedule schedule, Form form) {
    this.plan = plan;
    this.schedule = schedule;
    this.form = form;
    judge = new Judge(plan, schedule);
  }

  Figures run(Path scratch, int parallelism, int bufferMs)
      throws IOException, InterruptedException, ExecutionException {
    try (ServerSocket forwarders = listen();
        ServerSocket subscriber = listen();
        var flink =
            new FlinkProcess(
                scratch,
                "--forwarders %d --subscriber %d --nodes %d --parallelism %d --buffer-ms %d"
                    .formatted(
                        forwarders.getLocalPort(),
                        subscriber.getLocalPort(),
                        plan.sizing().nodes(),
                        parallelism,
                        bufferMs))) {
      Meridian workload = plan.workload();
      for (int node = 0; node < plan.sizing().nodes(); node++) {
        forward(forwarders.accept(), workload);
      }
      for (int sink = 0; sink < parallelism; sink++) {
        subscribe(subscriber.accept());
      }
      if (schedule.millisSinceEnd(-1) > 0) {
        throw new IOException("Flink started late; raise --lead");
      }
      return measure(flink, forwarders.getLocalPort());
    } finally {
      threads.shutdownNow();
      for (Socket connection : connections) {
        connection.close();
      }
    }
  }

  private void forward(Socket socket, Meridian workload) throws IOException {
    connections.add(socket);
    socket.setTcpNoDelay(true);
    var position = new DataInputStream(socket.getInputStream());
    Forwarder forwarder = new Forwarder(position.readInt(), plan, schedule);
    if (position.readInt() != 0) {
      throw new IOException("a forwarder can start only from epoch 0");
    }
    weights.add(threads.submit(() -> forwarder.prepare(workload, form, judge)));
    threads.submit(
        () -> {
          forwarder.send(socket.getOutputStream());
          return null;
        });
  }

  /** A failure here, or in sending, shows as missing verdicts. */
  private void subscribe(Socket socket) {
    connections.add(socket);
    threads.submit(
        () -> {
          judge.listen(socket);
          return null;
        });
  }

  private Figures measure(FlinkProcess flink, int port)
      throws IOException, InterruptedException, ExecutionException {
    schedule.await(plan.warmupEpochs(), 0.6);
    Duration cpuBefore = flink.cpu();
    long bytesBefore = Kernel.bytesThrough(port);
    schedule.await(plan.sizing().epochs(), 0.6);
    double cores = flink.cpu().minus(cpuBefore).toMillis() / 1000.0 / plan.phases().steadySeconds();
    long bytes = Kernel.bytesThrough(port) - bytesBefore;
    int peakMib = flink.peakMib();
    System.err.println("Flink completed " + flink.checkpoints() + " checkpoints");
    Baseline baseline = Baseline.ZERO;
    for (Future<Baseline> weight : weights) {
      baseline = baseline.plus(weight.get());
    }
    // Two seconds at least, in case a verdict comes again.
    for (int second = 0; second < (judge.missing() > 0 ? PATIENCE_SECONDS : 2); second++) {
      Thread.sleep(1000);
    }
    return new Figures(
        "Flink (1, " + form.name().toLowerCase(Locale.ROOT) + ")",
        baseline,
        judge.due(),
        judge.wrong(),
        bytes,
        0,
        (long) plan.sizing().nodes() * (plan.sizing().epochs() - plan.warmupEpochs()),
        cores,
        peakMib,
        peakMib,
        judge.delay(),
        judge.brokenDelay());
  }

  private static ServerSocket listen() throws IOException {
    var socket = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    socket.setSoTimeout(CONNECT_MS);
    return socket;
  }
}
