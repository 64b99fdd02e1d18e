package obligo.node.host;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Calls the processes that have passed posts on to one source. Further posts may hang at one that
 * is cut off from this process alone, which the {@link ProcessWatch} would not notice.
 */
final class RelayWatch {
  private record Relay(Heartbeat heartbeat, long passedOnMs) {}

  private final Function<String, CompletableFuture<?>> call;
  private final LongSupplier monotonicMs;
  private final Map<String, Relay> relays = new ConcurrentHashMap<>();

  RelayWatch(Function<String, CompletableFuture<?>> call, LongSupplier monotonicMs) {
    this.call = call;
    this.monotonicMs = monotonicMs;
  }

  /** Any thread may tell it. */
  void passedOnBy(String process) {
    relays.compute(
        process,
        (_, known) -> {
          var heartbeat =
              known == null ? new Heartbeat(process, call, monotonicMs) : known.heartbeat;
          heartbeat.heard();
          return new Relay(heartbeat, monotonicMs.getAsLong());
        });
  }

  /** Stops calling those that answer, and have passed nothing on for so long. */
  void forgetIdle(long ms) {
    long nowMs = monotonicMs.getAsLong();
    relays.values().removeIf(it -> nowMs - it.passedOnMs - it.heartbeat.silentForMs() > ms);
  }

  /**
   * Calls those that are due, and gives one whose silence began within the last so many
   * milliseconds. One thread must ask several times a second.
   */
  Optional<String> newlySilent(long withinMs) {
    relays.values().forEach(relay -> relay.heartbeat.callIfDue());
    return relays.entrySet().stream()
        .filter(it -> it.getValue().heartbeat.isSilent())
        .filter(it -> it.getValue().heartbeat.silentForMs() <= withinMs)
        .map(Map.Entry::getKey)
        .findAny();
  }
}
