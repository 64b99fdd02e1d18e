package obligo.cli.alert;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.client.Unavailable;

/**
 * Tells the cluster that broken verdicts are being read and delivered, for as long as that is so.
 * Prometheus scrapes the cluster already, so it notices the silence with nothing more to set up.
 */
final class Heartbeat {
  private static final Duration BETWEEN_BEATS = Duration.ofSeconds(3);
  private static final Duration DELIVERY_LASTS = Duration.ofSeconds(12);

  /** A subscriber that is held up says so twice a minute. */
  private static final Duration WARNING_LASTS = Duration.ofSeconds(37);

  private final Endpoints cluster;
  private volatile long deliveringUntilNanos = System.nanoTime();
  private volatile long heldUpUntilNanos = System.nanoTime();

  Heartbeat(Endpoints cluster) {
    this.cluster = cluster.withPatience(BETWEEN_BEATS);
  }

  void delivered() {
    deliveringUntilNanos = System.nanoTime() + DELIVERY_LASTS.toNanos();
  }

  void heldUp(String why) {
    System.err.println(why);
    heldUpUntilNanos = System.nanoTime() + WARNING_LASTS.toNanos();
  }

  Void run() throws InterruptedException {
    while (true) {
      // On a thread of its own, so that a paused process costs only one beat.
      Thread beat = Thread.startVirtualThread(this::beatIfWell);
      try {
        Thread.sleep(BETWEEN_BEATS);
      } finally {
        beat.interrupt();
      }
    }
  }

  private void beatIfWell() {
    long nowNanos = System.nanoTime();
    if (deliveringUntilNanos - nowNanos > 0 && heldUpUntilNanos - nowNanos <= 0) {
      List<URI> processes = new ArrayList<>(cluster.urls());
      Collections.shuffle(processes);
      try {
        new Operator(cluster.at(processes)).post("/v1/alerter", "{}");
      } catch (Unavailable | Refused _) {
        // The subscriber and the lookout meet the same, and report it.
      }
    }
  }
}
