package obligo.kafka;

import java.io.IOException;
import java.time.Duration;
import obligo.model.BadInput;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reading of one topic for one node, or the writing of one sink. If it cannot start, or fails,
 * it alone is made again, and the connector's other duties go on.
 */
record Duty(String name, Maker maker, Duration betweenAttempts) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Duty.class);

  /** It reads the files that the work needs, which may come or be mended later. */
  interface Maker {
    Runnable make() throws IOException;
  }

  Duty(String name, Maker maker) {
    this(name, maker, Duration.ofSeconds(5));
  }

  @Override
  public void run() {
    try {
      for (String logged = ""; ; Thread.sleep(betweenAttempts)) {
        try {
          maker.make().run();
          return;
        } catch (IOException | RuntimeException e) {
          if (!e.toString().equals(logged)) {
            log(e);
          }
          logged = e.toString();
        }
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }

  private void log(Exception failure) {
    if (failure instanceof BadInput) {
      LOG.warn("{} waits: {}", name, failure.getMessage());
    } else {
      LOG.error("{} has failed, and begins again", name, failure);
    }
  }
}
