package obligo.verdicts;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import obligo.language.Rulebook;
import obligo.verdicts.Message.Compare;
import obligo.verdicts.Message.Comparison;
import org.jspecify.annotations.Nullable;

/**
 * Gets back the versions of the rules that a partition has lost in a restore. After a {@link
 * ColdStart}, partition 0 compares its versions with those of every other partition, and each other
 * one then compares with partition 0. So a version lives on if any partition still has it.
 */
final class VersionComparison {
  private static final int REPEAT_MS = 200;
  private static final String ADVICE =
      ", so they were restored from copies of different histories. Put back every partition of the"
          + " log from the same copy";

  private final int partition;
  private final List<Message.Version> versions;
  private final BiConsumer<Integer, Message> toPartition;
  private final List<Long> ids = new ArrayList<>(List.of(0L));
  private final Backoff backoff = new Backoff();
  private final BitSet awaited = new BitSet();
  private long nonce;
  private long dueMs;
  private @Nullable String conflict;

  /** The list holds this partition's versions after the first, and grows. */
  VersionComparison(
      int partition, List<Message.Version> versions, BiConsumer<Integer, Message> toPartition) {
    this.partition = partition;
    this.versions = versions;
    this.toPartition = toPartition;
  }

  void begin(int partitions, long freshNonce) {
    nonce = freshNonce;
    hurry();
    if (partition == 0) {
      awaited.set(1, partitions);
    } else {
      awaited.set(0);
    }
  }

  boolean isDone() {
    return awaited.isEmpty();
  }

  /** Why it will never be done, for an operator. */
  Optional<String> conflict() {
    return Optional.ofNullable(conflict);
  }

  /** Asks again at once, as when this partition has got another version. */
  void hurry() {
    dueMs = 0;
  }

  /** Returns when to call again. */
  long step(long nowMs) {
    if (nowMs >= dueMs) {
      dueMs = nowMs + REPEAT_MS;
      awaited.stream().forEach(other -> toPartition.accept(other, new Compare(nonce, newest())));
    }
    return isDone() ? Long.MAX_VALUE : dueMs;
  }

  void answer(int asker, Compare asked, Message.ChangeStatus status, long nowMs) {
    int common = Math.clamp(asked.version(), 1, newest());
    Message.Version next = common < newest() ? versions.get(common - 1) : null;
    if (next != null && !backoff.allows(asker, asked.nonce() + common, next.text().length, nowMs)) {
      next = null;
    }
    toPartition.accept(
        asker, new Comparison(asked, status, new Message.Known(common, idOf(common)), next));
  }

  void receive(int other, Comparison answer) {
    int common = answer.common().version();
    if (answer.asked().nonce() != nonce || !awaited.get(other) || common < 1 || common > newest()) {
      return;
    }
    Message.Version next = answer.next();
    if (answer.common().id() != idOf(common)) {
      conflict =
          "partitions %d and %d of the verdict log differ in version %d of the rules%s"
              .formatted(partition, other, common, ADVICE);
    } else if (answer.status().version() == common) {
      awaited.clear(other);
    } else if (next != null && common == newest()) {
      toPartition.accept(partition, new Message.Adopt(next));
    }
  }

  void cannotAdopt(int version) {
    conflict =
        "partition %d of the verdict log has gone on without version %d of the rules, which another has%s"
            .formatted(partition, version, ADVICE);
  }

  private int newest() {
    return versions.size() + 1;
  }

  private long idOf(int number) {
    while (ids.size() < number) {
      Message.Version next = versions.get(ids.size() - 1);
      ids.add(Rulebook.idAfter(ids.getLast(), next.notice(), next.start(), next.text()));
    }
    return ids.get(number - 1);
  }
}
