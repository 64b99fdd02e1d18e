package obligo.node.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Asks several processes for the same. Once one answer will do, it hangs up on the others. */
final class FirstAnswer implements AutoCloseable {
  /** A process that is paused never refuses, so the next one is asked after this long. */
  private static final int HEAD_START_MS = 400;

  private final List<Thread> calls = new ArrayList<>();
  private final BlockingQueue<PeerAnswer> answers = new LinkedBlockingQueue<>();
  private boolean closed;

  private FirstAnswer() {}

  /** The first answer other than that a process is unavailable. The caller must close it. */
  static Optional<PeerAnswer> of(List<Supplier<PeerAnswer>> processes, int silenceMs) {
    try (var race = new FirstAnswer()) {
      return race.await(processes, silenceMs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private Optional<PeerAnswer> await(List<Supplier<PeerAnswer>> processes, int silenceMs)
      throws InterruptedException {
    for (int refused = 0; refused < processes.size(); ) {
      if (calls.size() < processes.size()) {
        Supplier<PeerAnswer> process = processes.get(calls.size());
        calls.add(Thread.startVirtualThread(() -> take(process.get())));
      }
      boolean allAsked = calls.size() == processes.size();
      PeerAnswer answer = answers.poll(allAsked ? silenceMs : HEAD_START_MS, TimeUnit.MILLISECONDS);
      if (answer == null ? allAsked : answer.status() != 503) {
        return Optional.ofNullable(answer);
      } else if (answer != null) {
        answer.close();
        refused++;
      }
    }
    return Optional.empty();
  }

  private synchronized void take(PeerAnswer answer) {
    if (closed) {
      answer.close();
    } else {
      answers.add(answer);
    }
  }

  /** Interrupting a virtual thread closes the socket that it waits for. */
  @Override
  public synchronized void close() {
    closed = true;
    calls.forEach(Thread::interrupt);
    answers.forEach(PeerAnswer::close);
  }
}
