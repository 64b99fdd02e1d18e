package obligo.kafka;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import obligo.formats.Json;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/** Knows the epochs that a source may have sealed twice, with other indexes the second time. */
final class ResealedEpochs {
  private final Set<String> sourceNodes;
  private final Set<String> topicNodes;
  private final Supplier<String> status;
  private final Map<String, Json> sources = new HashMap<>();

  /** {@code status} gives the answer to {@code GET /v1/status}, and is asked only when needed. */
  ResealedEpochs(Set<String> sourceNodes, Set<String> topicNodes, Supplier<String> status) {
    this.sourceNodes = sourceNodes;
    this.topicNodes = topicNodes;
    this.status = status;
  }

  boolean hasASource(String node) {
    return sourceNodes.contains(node);
  }

  /** Its indexes can move unnoticed, as when a late event is on time in the second reading. */
  boolean isReadAgain(String node) {
    return topicNodes.contains(node);
  }

  /** Of a sealed epoch that begins at that time. Throws if its source cannot say just now. */
  boolean has(String node, Instant time) {
    if (!sourceNodes.contains(node)) {
      return false;
    }
    if (!hasPassed(sources.get(node), time)) {
      for (Json each : Json.parse(status.get()).get("nodes").elements()) {
        each.find("source").ifPresent(source -> sources.put(each.get("name").text(), source));
      }
    }
    Json source = sources.get(node);
    if (source == null || !hasPassed(source, time)) {
      throw new BadInput(
          "it waits for the source of " + node + " to say what the restore has lost");
    }
    long ms = time.toEpochMilli();
    return source.get("lost").elements().stream()
        .anyMatch(
            span -> span.get("from_ms").integer() <= ms && ms < span.get("until_ms").integer());
  }

  private static boolean hasPassed(@Nullable Json source, Instant time) {
    return source != null && Instant.parse(source.get("sealed_until").text()).isAfter(time);
  }
}
