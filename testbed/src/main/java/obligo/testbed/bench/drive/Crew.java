package obligo.testbed.bench.drive;

import java.util.ArrayList;
import java.util.List;

/** A driver's threads, and what went wrong on them. */
public final class Crew implements AutoCloseable {
  public interface Job {
    void run() throws InterruptedException;
  }

  private final List<Thread> threads = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private boolean closed;

  /** On a thread of the platform, so that a long job cannot make another miss its moment. */
  public void start(String name, Job job) {
    threads.add(Thread.ofPlatform().daemon().name(name).start(() -> run(name, job)));
  }

  synchronized void fail(String failure) {
    if (!closed) {
      failures.add(failure);
    }
  }

  synchronized List<String> failures() {
    return List.copyOf(failures);
  }

  @Override
  public synchronized void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
  }

  private void run(String name, Job job) {
    try {
      job.run();
    } catch (InterruptedException _) {
      // Only closing interrupts.
    } catch (RuntimeException e) {
      fail(name + ": " + (e.getMessage() == null ? e : e.getMessage()));
    }
  }
}
