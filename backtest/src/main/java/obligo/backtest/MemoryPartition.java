package obligo.backtest;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.verdicts.VerdictStateMachine;

/**
 * A partition of the verdict log: a state machine, and the commands on their way to it, in order.
 */
public final class MemoryPartition {
  private record Proposal(byte[] command, long commitAtMs, Consumer<byte[]> onReply) {}

  private static final long NANOS_A_MS = 1_000_000;

  private final VirtualTime time;
  private final Supplier<VerdictStateMachine> emptyStateMachine;
  private final VerdictSink sink;
  private final LongSupplier bytesASecond;
  private final Queue<Proposal> inFlight = new ArrayDeque<>();
  private VerdictStateMachine stateMachine;
  private boolean wasRestored;
  private boolean isChecked = true;
  private long busyNanos;
  private long storingUntilNanos;

  MemoryPartition(
      VirtualTime time,
      Supplier<VerdictStateMachine> emptyStateMachine,
      VerdictSink sink,
      long nanosPerFailure,
      LongSupplier bytesASecond) {
    this.bytesASecond = bytesASecond;
    this.time = time;
    this.emptyStateMachine = emptyStateMachine;
    this.sink =
        (rule, node, epoch, index, verdict, evidence) -> {
          if (verdict != Verdict.MET) {
            storingUntilNanos =
                Math.max(storingUntilNanos, time.nowMs() * NANOS_A_MS) + nanosPerFailure;
          }
          sink.accept(rule, node, epoch, index, verdict, evidence);
        };
    this.stateMachine = emptyStateMachine.get();
  }

  /** The processor time that the state machine and its sink have taken. */
  public long busyNanos() {
    return busyNanos;
  }

  public VerdictStateMachine stateMachine() {
    return stateMachine;
  }

  public int commandsInFlight() {
    return inFlight.size();
  }

  /**
   * Ends a term: the oldest of the commands in flight commit, unanswered, and the rest are lost.
   */
  public void endTerm(int committed) {
    inFlight.stream().limit(committed).forEach(last -> apply(last.command()));
    inFlight.clear();
  }

  /** Goes on with a new state machine that knows only the old one's snapshot. */
  public void reload() {
    load(copy());
  }

  /** What is committed, for {@link #restore}. */
  public byte[] copy() {
    try {
      var snapshot = new ByteArrayOutputStream();
      stateMachine.save(snapshot);
      return snapshot.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Goes back to a copy. Its hub must have stopped, and the next one starts cold. */
  public void restore(byte[] copy) {
    inFlight.clear();
    load(copy);
    wasRestored = true;
    isChecked = false;
  }

  /** The same, but its processes get their memory back too, and so do not start cold. */
  public void restoreWithMemory(byte[] copy) {
    restore(copy);
    isChecked = true;
  }

  /** Tells a new hub if it must check for a restore. */
  void introduce(Consumer<Runnable> startCold) {
    if (!isChecked) {
      startCold.accept(() -> isChecked = true);
    }
  }

  private void load(byte[] snapshot) {
    try {
      stateMachine = emptyStateMachine.get();
      stateMachine.load(new ByteArrayInputStream(snapshot));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void propose(byte[] command, long commitMs, Consumer<byte[]> onReply) {
    inFlight.add(new Proposal(command, time.nowMs() + commitMs, onReply));
    time.after(commitMs, this::commitWhatIsDue);
  }

  /** No bytes are damaged here, so whatever the state machine cannot read shows a defect. */
  private byte[] apply(byte[] command) {
    return stateMachine.apply(
        command,
        sink,
        what -> {
          if (!(wasRestored && what.contains("restored"))) {
            throw new IllegalStateException("the verdict log could not read " + what);
          }
        });
  }

  private void commitWhatIsDue() {
    while (!inFlight.isEmpty() && inFlight.element().commitAtMs() <= time.nowMs()) {
      long storingMs = storingUntilNanos / NANOS_A_MS - time.nowMs();
      if (storingMs > 0) {
        time.after(storingMs, this::commitWhatIsDue);
        return;
      }
      Proposal proposal = inFlight.remove();
      long applyingNanos =
          1_000 * NANOS_A_MS * proposal.command().length / bytesASecond.getAsLong();
      storingUntilNanos = Math.max(storingUntilNanos, time.nowMs() * NANOS_A_MS) + applyingNanos;
      long startNanos = ThreadTime.nanos();
      byte[] reply = apply(proposal.command());
      busyNanos += ThreadTime.nanos() - startNanos;
      proposal.onReply().accept(reply);
    }
  }
}
