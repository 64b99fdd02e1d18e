package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import obligo.model.BadInput;
import org.junit.jupiter.api.Test;

class WorkerThreadsTest {
  private final WorkerThreads workers = new WorkerThreads(2);

  @Test
  void theFirstTaskRunsOnTheCallersThreadWhileAnotherRunsToo() {
    var both = new Phaser(2);
    var ofTheFirst = new AtomicReference<Thread>();
    Runnable first =
        () -> {
          ofTheFirst.set(Thread.currentThread());
          both.arriveAndAwaitAdvance();
        };
    workers.runAll(List.of(first, both::arriveAndAwaitAdvance));
    assertThat(ofTheFirst).hasValue(Thread.currentThread());
  }

  @Test
  void whatATaskThrowsComesUnwrappedOnceAllHaveEnded() {
    var failure = new BadInput("damaged");
    var ended = new AtomicInteger();
    Runnable failing =
        () -> {
          throw failure;
        };
    List<Runnable> tasks = List.of(ended::incrementAndGet, failing, ended::incrementAndGet);
    assertThatThrownBy(() -> workers.runAll(tasks)).isSameAs(failure);
    assertThatThrownBy(() -> workers.runAll(tasks.subList(1, 3))).isSameAs(failure);
    assertThat(ended).hasValue(3);
  }

  @Test
  void tasksThatForkNeedNoFreeThread() {
    var runs = new AtomicInteger();
    Runnable forking = () -> workers.runAll(Collections.nCopies(20, runs::incrementAndGet));
    workers.runAll(Collections.nCopies(20, forking));
    assertThat(runs).hasValue(400);
  }
}
