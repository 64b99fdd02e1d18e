package obligo.testbed.sources;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;

/** Ships its events as they fall due. */
final class ServiceInstance implements Callable<Long> {
  private static final int MOST_LINES = 4000;
  private static final int LINGER_MS = 20;

  private record Due(long timeNs, long order) {}

  private final Orders orders;
  private final int service;
  private final int instance;
  private final Shipper shipper;

  ServiceInstance(Orders orders, int service, int instance, Shipper shipper) {
    this.orders = orders;
    this.service = service;
    this.instance = instance;
    this.shipper = shipper;
  }

  /** Returns the longest that an event waited for its acknowledgement, in the run's second half. */
  @Override
  public Long call() throws InterruptedException {
    Queue<Due> unsent = new PriorityQueue<>(Comparator.comparingLong(Due::timeNs));
    long longestMs = 0;
    for (long next = 0; next < orders.count() || !unsent.isEmpty(); ) {
      long nowNs = System.currentTimeMillis() * 1_000_000;
      for (; next < orders.count() && orders.timeNs(0, next) <= nowNs; next++) {
        if (orders.reaches(service, next) && orders.instance(service, next) == instance) {
          for (long timeNs : orders.sendingTimesNs(service, next)) {
            unsent.add(new Due(timeNs, next));
          }
        }
      }
      long oldestNs = unsent.isEmpty() ? nowNs : Math.min(nowNs, unsent.element().timeNs);
      var body = new StringBuilder();
      int lines = 0;
      for (; lines < MOST_LINES && !unsent.isEmpty() && unsent.element().timeNs <= nowNs; lines++) {
        body.append(orders.line(service, unsent.remove().order));
      }
      shipper.post(body.toString());
      if (next > orders.count() / 2) {
        longestMs = Math.max(longestMs, System.currentTimeMillis() - oldestNs / 1_000_000);
      }
      Thread.sleep(
          Math.max(
              0,
              lines < MOST_LINES
                  ? LINGER_MS - (System.currentTimeMillis() - nowNs / 1_000_000)
                  : 0));
    }
    shipper.flush();
    return longestMs;
  }
}
