package obligo.testbed.sources;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * Three services whose every event and verdict follows from an order's number. Of the events, 2%
 * are sent late and 1% twice.
 *
 * @param cardEvery one order in so many is by card. Only those are paid and shipped
 * @param worstDelayMs a late event is held back for between three eighths of this and all of it
 */
record Orders(
    long seed, long startMs, int perSecond, int seconds, int cardEvery, int worstDelayMs) {
  static final List<String> SERVICES = List.of("shop", "bank", "depot");
  static final String RULES =
      """
      event ordered(order: int, card: bool, customer: text, cents: int)
      event paid(order: int, cents: int)
      event shipped(order: int)
      rule paid on o: ordered(card == true) at shop expect eventually[0,10] paid(order == o.order) at bank
      rule shipped on o: ordered(card == true) at shop expect eventually[0,20] shipped(order == o.order) at depot
      """;

  private static final List<String> TYPES = List.of("ordered", "paid", "shipped");
  private static final long MS = 1_000_000;
  private static final long EPOCH_NS = 100 * MS;

  long count() {
    return (long) perSecond * seconds;
  }

  boolean reaches(int service, long order) {
    return service == 0 || order % cardEvery == 0;
  }

  long events(int service) {
    return service == 0 ? count() : Math.ceilDiv(count(), cardEvery);
  }

  /** Which of the service's two instances writes it. The first is four times as busy. */
  int instance(int service, long order) {
    return draw(order, service, 0, 5) == 0 ? 1 : 0;
  }

  long timeNs(int service, long order) {
    long orderedNs = startMs * MS + order * 1000 * MS / perSecond;
    return orderedNs + draw(order, service, 1, 1 + 1100L * service) * MS;
  }

  /** When its instance first tries to send it, and when once more. */
  List<Long> sendingTimesNs(int service, long order) {
    long timeNs = timeNs(service, order);
    long lateNs = timeNs + (worstDelayMs - draw(order, service, 2, worstDelayMs * 5L / 8)) * MS;
    long percentile = draw(order, service, 3, 100);
    return percentile == 0 ? List.of(timeNs, lateNs) : List.of(percentile < 3 ? lateNs : timeNs);
  }

  String line(int service, long order) {
    return "{\"ts\":\""
        + Instant.EPOCH.plusNanos(timeNs(service, order))
        + "\",\"uid\":\""
        + new UUID(HashCommon.murmurHash3(order), service)
        + "\",\"level\":\"info\",\"type\":\""
        + TYPES.get(service)
        + "\",\"order\":"
        + order
        + ",\"card\":"
        + reaches(1, order)
        + ",\"customer\":\"c"
        + 1_000_000 / (1 + draw(order, 0, 4, 1_000_000))
        + "\",\"cents\":"
        + draw(order, 0, 5, 100_000)
        + ",\"http\":{\"path\":\"/v2/checkout\",\"status\":200}}\n";
  }

  /** The verdict of an instance, as its line names it. */
  String verdict(String rule, long epoch, long index) {
    int service = TYPES.indexOf(rule);
    long order = order(epoch, index);
    if (!reaches(service, order) || timeNs(0, order) / EPOCH_NS != epoch) {
      return "no such instance";
    }
    return isMet(rule, order) ? "met" : "broken";
  }

  boolean isMet(String rule, long order) {
    int service = TYPES.indexOf(rule);
    return timeNs(service, order) / EPOCH_NS - timeNs(0, order) / EPOCH_NS <= 10L * service;
  }

  long order(long epoch, long index) {
    return Math.max(0, Math.ceilDiv((epoch * 100 - startMs) * perSecond, 1000)) + index;
  }

  private long draw(long order, int service, int purpose, long bound) {
    return Math.floorMod(
        HashCommon.murmurHash3((seed << 40) + order * 32 + service * 8L + purpose), bound);
  }
}
