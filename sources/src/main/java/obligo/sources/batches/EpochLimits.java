package obligo.sources.batches;

import java.util.List;
import java.util.Optional;
import obligo.model.Event;

/** How large one node's epoch may be. An event is held to this before it is acknowledged. */
public interface EpochLimits {
  EpochLimits NONE =
      new EpochLimits() {
        @Override
        public Usage measure(long epoch, List<Event> events) {
          return new Usage(events.size(), 0, 0);
        }

        @Override
        public Optional<String> excess(Usage usage) {
          return Optional.empty();
        }
      };

  /** What some events of one epoch take. */
  record Usage(long events, long bytes, long instances) {
    public static final Usage NONE = new Usage(0, 0, 0);

    public Usage plus(Usage more) {
      return new Usage(events + more.events, bytes + more.bytes, instances + more.instances);
    }
  }

  Usage measure(long epoch, List<Event> events);

  /** If an epoch of this size is too large, words such as "would hold 9 events, and the limit". */
  Optional<String> excess(Usage usage);
}
