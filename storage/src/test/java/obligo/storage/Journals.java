package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.FieldType;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.model.Schema;

/** A ledger for tests, whose every epoch can be worked out from its number. */
public final class Journals {
  public static final Schema SCHEMA =
      new Schema(List.of(EventType.of(0, "tick", new LinkedHashMap<>(Map.of("n", FieldType.INT)))));

  private Journals() {}

  static Cluster<Journal> cluster(Path root, int seats) {
    return new Cluster<>(
        root,
        seats,
        (store, group, host) ->
            store.openJournal(group, SCHEMA, EpochOffset.NONE, () -> Quota.UNLIMITED, host));
  }

  public static List<Event> events(long from, long count) {
    return LongStream.range(from, from + count)
        .mapToObj(n -> new Event(0, new long[] {n * 0x9E3779B97F4A7C15L}, Event.NO_TEXTS))
        .toList();
  }

  public static Batch epoch(long epoch) {
    return Batch.sealed(epoch, events(epoch * 100, 20 + epoch % 7));
  }

  /** Sends to whoever leads until it is saved or refused. */
  static Outcome send(Cluster<Journal> cluster, List<Batch> batches) {
    AtomicReference<Outcome> outcome = new AtomicReference<>();
    Cluster.await(
        "the journal answers",
        () -> {
          outcome.set(cluster.at(cluster.leader()).append(batches).join());
          return outcome.get() instanceof Outcome.Saved || outcome.get() instanceof Outcome.Refused;
        });
    return Objects.requireNonNull(outcome.get());
  }

  static Outcome position(Cluster<Journal> cluster) {
    return send(cluster, List.of());
  }

  static Outcome savedUpTo(long epoch) {
    return new Outcome.Saved(new Position(epoch, 0));
  }

  static void feed(Cluster<Journal> cluster, long from, long to) {
    for (long epoch = from; epoch < to; epoch++) {
      assertThat(send(cluster, List.of(epoch(epoch)))).isEqualTo(savedUpTo(epoch + 1));
    }
  }

  static SavedEpochs view(Cluster<Journal> cluster, int seat) {
    return cluster.at(seat).epochs(Runnable::run, () -> {});
  }

  /** Waits until the seat has the epochs up to {@code to}, and checks those from {@code from}. */
  static void assertHolds(Cluster<Journal> cluster, int seat, long from, long to) {
    Cluster.await(
        "seat " + seat + " has caught up",
        () -> cluster.at(seat).status().serving() && view(cluster, seat).next() == to);
    SavedEpochs saved = view(cluster, seat);
    for (long epoch = from; epoch < to; epoch++) {
      assertThat(saved.read(epoch)).isEqualTo(epoch(epoch));
    }
  }
}
