package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClassLoadingHangTest {
  @Test
  void aProcessGoesOnHoweverManyVirtualThreadsWaitForAClass()
      throws IOException, InterruptedException {
    assertEnds(Crowd.class);
  }

  /** Requests to other processes are given up in this way. */
  @Test
  void anInterruptStillEndsAVirtualThreadsWaitForASocket()
      throws IOException, InterruptedException {
    assertEnds(Interrupted.class);
  }

  private static void assertEnds(Class<?> main) throws IOException, InterruptedException {
    List<Path> classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(Path::of)
            .toList();
    Process process =
        new ProcessBuilder(JavaCommand.java(List.of("-Xmx64m"), classPath, main)).start();
    try {
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).as("it has ended").isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void theLauncherStartsItsJvmInTheSameWay() throws IOException {
    assertThat(Files.readString(Path.of("../obligo"))).contains(JavaCommand.NO_CARRIERS);
  }

  static final class Interrupted {
    private Interrupted() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        Thread waiting = Thread.startVirtualThread(new FutureTask<>(socket::accept));
        while (waiting.getState() != Thread.State.WAITING) {
          Thread.sleep(1);
        }
        waiting.interrupt();
        waiting.join();
      }
    }
  }

  /**
   * A platform thread that sets up a class waits for a lock, behind a virtual thread. Then more
   * virtual threads want that class than there could be carriers.
   */
  static final class Crowd {
    private static final int THREADS = 100;
    private static final Object JAR = new Object();

    private Crowd() {}

    public static void main(String[] arguments) throws InterruptedException {
      List<Thread> threads = new ArrayList<>();
      synchronized (JAR) {
        threads.add(awaitBlocked(Thread.startVirtualThread(Crowd::readTheJar)));
        threads.add(awaitBlocked(Thread.ofPlatform().start(Wanted::use)));
        var begun = new CountDownLatch(THREADS);
        for (int each = 0; each < THREADS; each++) {
          threads.add(
              Thread.startVirtualThread(
                  () -> {
                    begun.countDown();
                    Wanted.use();
                  }));
        }
        // With carriers, most never begin.
        boolean _ = begun.await(5, TimeUnit.SECONDS);
      }
      for (Thread thread : threads) {
        thread.join();
      }
    }

    private static Thread awaitBlocked(Thread thread) throws InterruptedException {
      while (thread.getState() != Thread.State.BLOCKED) {
        Thread.sleep(1);
      }
      return thread;
    }

    private static void readTheJar() {
      synchronized (JAR) {
        Thread.onSpinWait();
      }
    }

    private static final class Wanted {
      static {
        readTheJar();
      }

      static void use() {}
    }
  }
}
