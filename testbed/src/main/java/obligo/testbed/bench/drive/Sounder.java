package obligo.testbed.bench.drive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * Measures what lies under the monitor: how far this machine's clock is from the first machine's,
 * and when the network falls silent. It uses plain datagrams between drivers, and none of the
 * monitor's code.
 *
 * <pre>kind (1 byte) | the sender's place among the machines (4) | a number (8) | a time (8)</pre>
 */
public final class Sounder implements AutoCloseable {
  /** What a driver found out about its machine. The offset is absent if it could not be had. */
  public record Reading(String machine, @Nullable Double clockOffsetMs, List<Outage> outages) {}

  private record Beat(long number, long sentNanos, long cameNanos) {}

  private record Timing(long roundTripNanos, long offsetNanos) {}

  private static final byte BEAT = 0;
  private static final byte QUESTION = 1;
  private static final byte ANSWER = 2;
  private static final int BYTES = 21;
  private static final Duration BETWEEN_BEATS = Duration.ofMillis(20);
  private static final Duration BETWEEN_COUNTS = Duration.ofMillis(200);
  private static final long LEAST_OUTAGE_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MOST_OUTAGES = 1000;

  /** Of this many answers, the quickest was held up least, and so tells the time best. */
  private static final int ANSWERS_WANTED = 40;

  private final List<String> machines;
  private final List<InetSocketAddress> addresses;
  private final int place;
  private final Schedule own;
  private final DatagramSocket socket;
  private final Crew crew = new Crew();
  private final Map<Integer, Beat> lastBeats = new HashMap<>();
  private final List<Outage> outages = new ArrayList<>();
  private Timing best = new Timing(Long.MAX_VALUE, 0);
  private int answers;

  /** Listens on the UDP port with the number of the machine's first HTTP port, which is unused. */
  public Sounder(Deployment deployment, String machine, Schedule own) throws IOException {
    this.machines = Assignment.allMachines(deployment);
    this.addresses =
        machines.stream().map(it -> address(deployment.processesOn(it).getFirst())).toList();
    this.place = machines.indexOf(machine);
    this.own = own;
    this.socket = new DatagramSocket(addresses.get(place));
    crew.start("sounder", this::listen);
  }

  /** Asks the first machine the time, until just before the start at most, and returns its. */
  public Schedule agree() throws InterruptedException {
    while (answers() < ANSWERS_WANTED && own.millisSinceEnd(-20) < 0) {
      send(addresses.getFirst(), QUESTION, 0);
      Thread.sleep(BETWEEN_BEATS);
    }
    crew.start("beats", this::beat);
    crew.start("timeouts", this::watchTimeouts);
    return own.delayedBy(offsetNanos());
  }

  /** Of the time until the last epoch has ended. */
  public synchronized Reading reading(Phases phases) {
    long endMs = phases.seconds() * 1000L;
    return new Reading(
        machines.get(place),
        answers == 0 ? null : Math.round(offsetNanos() / 1e5) / 10.0,
        outages.stream().filter(it -> it.overlaps(0, endMs)).toList());
  }

  @Override
  public void close() {
    crew.close();
    socket.close();
  }

  /** To both neighbours in the list, so that each machine is watched on two ways in and two out. */
  private void beat() throws InterruptedException {
    var neighbours =
        IntStream.of(place + 1, place - 1)
            .mapToObj(it -> addresses.get(Math.floorMod(it, addresses.size())))
            .distinct()
            .toList();
    for (long number = 0; !socket.isClosed(); number++) {
      long before = own.nanosSinceStart();
      for (InetSocketAddress neighbour : neighbours) {
        send(neighbour, BEAT, number);
      }
      Thread.sleep(BETWEEN_BEATS);
      note(machines.get(place), before, own.nanosSinceStart() - before, 0);
    }
  }

  /** Beats watch only the neighbours; the kernel watches every peer that it has a connection to. */
  private void watchTimeouts() throws InterruptedException {
    long silenceNanos = BETWEEN_COUNTS.plusMillis(Timeouts.LEAST_MS).toNanos();
    for (long known = Timeouts.count(); !socket.isClosed(); ) {
      Thread.sleep(BETWEEN_COUNTS);
      long count = Timeouts.count();
      if (count > known) {
        note(Outage.SOME_PEER, own.nanosSinceStart() - silenceNanos, silenceNanos, 0);
      }
      known = count;
    }
  }

  private void listen() {
    var packet = new DatagramPacket(new byte[BYTES], BYTES);
    try {
      while (true) {
        socket.receive(packet);
        var in = ByteBuffer.wrap(packet.getData());
        take(packet.getSocketAddress(), in.get(), in.getInt(), in.getLong(), in.getLong());
      }
    } catch (IOException e) {
      if (!socket.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private synchronized void take(
      SocketAddress sender, byte kind, int from, long number, long sentNanos) {
    long now = own.nanosSinceStart();
    if (kind == QUESTION) {
      send(sender, ANSWER, sentNanos);
    } else if (kind == ANSWER && answers < ANSWERS_WANTED) {
      answers++;
      if (now - number < best.roundTripNanos()) {
        best = new Timing(now - number, (number + now) / 2 - sentNanos);
      }
    } else if (kind == BEAT && from >= 0 && from < machines.size()) {
      hear(from, new Beat(number, sentNanos, now));
    }
  }

  private void hear(int from, Beat beat) {
    Beat last = lastBeats.put(from, beat);
    if (last != null) {
      long silence = beat.cameNanos() - last.cameNanos();
      long lost = Math.max(0, beat.number() - last.number() - 1);
      // A pause of the sender's is not the network's doing, and the sender reports it.
      long pause = beat.sentNanos() - last.sentNanos() - (lost + 1) * BETWEEN_BEATS.toNanos();
      note(machines.get(from), last.cameNanos(), silence - Math.max(0, pause), lost);
    }
  }

  private synchronized void note(String from, long atNanos, long lengthNanos, long lost) {
    if (lengthNanos >= LEAST_OUTAGE_NANOS
        && atNanos > -lengthNanos
        && outages.size() < MOST_OUTAGES) {
      long atMs = (atNanos - offsetNanos()) / 1_000_000;
      outages.add(new Outage(from, machines.get(place), atMs, lengthNanos / 1_000_000, lost));
    }
  }

  private void send(SocketAddress to, byte kind, long number) {
    var out = ByteBuffer.allocate(BYTES).put(kind).putInt(place).putLong(number);
    try {
      socket.send(new DatagramPacket(out.putLong(own.nanosSinceStart()).array(), BYTES, to));
    } catch (IOException | IllegalArgumentException _) {
      // It will be missed at the other end, which is what is being measured.
    }
  }

  private synchronized int answers() {
    return answers;
  }

  /** How far this machine's clock is ahead. */
  private synchronized long offsetNanos() {
    return best.offsetNanos();
  }

  private static InetSocketAddress address(ProcessSpec process) {
    return new InetSocketAddress(process.host(), process.ports().http());
  }
}
