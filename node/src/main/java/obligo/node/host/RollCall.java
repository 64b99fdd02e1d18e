package obligo.node.host;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import obligo.control.ControlPosition;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Seats;
import obligo.storage.Transport;

/**
 * Has two {@link ControlWitness}es look at the control log before its leader acts on a command. A
 * log that has gone back thus halts before it grants anything, and one that goes back later lacks
 * what they have saved.
 *
 * <pre>
 * request = TAG position
 * reply   = nothing, once the witness has saved that position or has heard of a halt
 * </pre>
 *
 * @param witnesses in the order in which every leader asks them
 */
record RollCall(List<String> witnesses, Transport transport) {
  private static final int TAG = CallKind.ROLL_CALL.tag();

  private static final int ENOUGH = 2;
  private static final int MORE_EACH_ROUND = 3;
  private static final int ROUND_MS = 100;

  /** From then on one answer will do. */
  private static final int LENIENT_AFTER_MS = 200;

  /** Each is chosen afresh, since a process may have moved, or been added. */
  static Supplier<RollCall> following(Seats seats, Transport transport) {
    return () -> of(seats.deployment(), seats.roster().controlSeats(), transport);
  }

  /**
   * Machines with a seat of the control log may go back together with it. Their other processes are
   * witnesses only in a cluster that has no other machine.
   */
  private static RollCall of(
      Deployment deployment, List<String> controlSeats, Transport transport) {
    List<String> seated =
        controlSeats.stream().map(it -> deployment.process(it).machine()).toList();
    List<ProcessSpec> others =
        deployment.processes().stream().filter(it -> !controlSeats.contains(it.name())).toList();
    List<ProcessSpec> elsewhere =
        others.stream().filter(it -> !seated.contains(it.machine())).toList();
    List<ProcessSpec> chosen = elsewhere.isEmpty() ? others : elsewhere;
    Map<String, ProcessSpec> firstOfMachine = new LinkedHashMap<>();
    chosen.forEach(it -> firstOfMachine.putIfAbsent(it.machine(), it));
    return new RollCall(
        Stream.concat(firstOfMachine.values().stream(), chosen.stream())
            .map(ProcessSpec::name)
            .distinct()
            .toList(),
        transport);
  }

  static CompletableFuture<byte[]> serve(String leader, byte[] request, ControlWitness witness) {
    try {
      var in = new ByteReader(request);
      var _ = in.readInt();
      return witness.lookAt(leader, ControlPosition.read(in)).thenApply(_ -> new byte[0]);
    } catch (BadInput e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Completes once enough have looked or the time is up, since nobody need be there. */
  CompletableFuture<?> show(ControlPosition position, int patienceMs) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    position.write(out);
    var rounds = new Rounds(this, out.toByteArray(), patienceMs);
    rounds.ask(0);
    return rounds.done;
  }

  private static final class Rounds {
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private final Set<String> asked = ConcurrentHashMap.newKeySet();
    private final RollCall roll;
    private final byte[] request;
    private final int patienceMs;
    private int answers;
    private int needed;

    Rounds(RollCall roll, byte[] request, int patienceMs) {
      this.roll = roll;
      this.request = request;
      this.patienceMs = patienceMs;
      needed = Math.min(ENOUGH, roll.witnesses.size());
    }

    /** It counts rounds, not time, so that a pause of this process uses up no patience. */
    synchronized void ask(int round) {
      int waitedMs = round * ROUND_MS;
      needed = waitedMs >= LENIENT_AFTER_MS ? Math.min(needed, 1) : needed;
      if (answers >= needed || waitedMs >= patienceMs) {
        done.complete(true);
        return;
      }
      roll.witnesses.stream()
          .limit((round + 1L) * MORE_EACH_ROUND)
          .filter(asked::add)
          .forEach(this::call);
      CompletableFuture.delayedExecutor(ROUND_MS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> ask(round + 1));
    }

    private void call(String witness) {
      var _ =
          roll.transport
              .call(witness, TAG, request)
              .orTimeout(patienceMs, TimeUnit.MILLISECONDS)
              .whenComplete((_, failure) -> heard(witness, failure == null));
    }

    private synchronized void heard(String witness, boolean hasLooked) {
      if (!hasLooked) {
        asked.remove(witness);
      } else if (++answers >= needed) {
        done.complete(true);
      }
    }
  }
}
