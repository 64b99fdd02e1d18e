package obligo.testbed.settler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.model.Topology;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Values;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Question;
import obligo.state.Scratch;

/**
 * Takes a number of events for each epoch, and times a settler's loops on random uuids. Every
 * obligation has a window of 31 epochs and exactly one match, and the matches are counted.
 */
public final class SettlerBenchmark {
  private static final int LAPS = 9;
  private static final int EPOCHS = 300;
  private static final int WINDOW = 30;
  private static final long SECRET = 1;
  private static final long ROOMY = 1L << 30;
  private static final Plan PLAN =
      Plan.of(
          Rules.compile(
              """
              event seen(id: uuid)
              rule r on s: seen at a expect eventually[0,30] seen(id == s.id) at a
              """,
              new Topology(List.of("a"), Map.of())));

  private final List<Batch> epochs = new ArrayList<>();
  private final List<Obligations> batches = new ArrayList<>();
  private final Map<String, List<Double>> nanos = new LinkedHashMap<>();
  private final int size;

  private SettlerBenchmark(int size) {
    this.size = size;
    var random = new SplittableRandom(1);
    while (epochs.size() < EPOCHS) {
      Stream<Event> events =
          Stream.generate(() -> new Event(0, random.longs(2).toArray(), Event.NO_TEXTS));
      epochs.add(Batch.sealed(epochs.size(), events.limit(size).toList()));
    }
    var digest = new KeyDigest(SECRET);
    for (int epoch = 0; epoch + WINDOW < EPOCHS; epoch++) {
      var batch = new Obligations(new int[] {0});
      int question = batch.number(new Question(PLAN.queries().getFirst().name(), Need.ANY));
      for (int row = 0; row < size; row++) {
        Event match = epochs.get(epoch + random.nextInt(WINDOW + 1)).events().get(row);
        Arrays.stream(match.words()).forEach(digest::word);
        digest.finish();
        var _ =
            batch.add(question, digest.high(), digest.low(), Values.NONE, epoch, epoch + WINDOW);
      }
      batches.add(batch);
    }
  }

  public static void main(String[] args) {
    var benchmark = new SettlerBenchmark(Integer.parseInt(args[0]));
    for (int lap = 0; lap < LAPS; lap++) {
      benchmark.lap();
    }
    benchmark.nanos.forEach(
        (name, laps) -> {
          laps.sort(null);
          System.out.printf(
              "%-40s %6.1f ns (best %.1f)%n", name, laps.get(LAPS / 2), laps.getFirst());
        });
  }

  private void lap() {
    long asked = (long) size * batches.size();
    var unindexed = new Node(0);
    time("event filed", (long) size * EPOCHS, () -> epochs.forEach(_ -> unindexed.takeEpoch()));
    var indexed = new Node(ROOMY);
    time(
        "event filed and indexed",
        (long) size * EPOCHS,
        () -> epochs.forEach(_ -> indexed.takeEpoch()));
    var live = new Node(ROOMY);
    time("the same with an obligation that waits", asked, live::keepUp);
    time("late obligation, by the index", asked, indexed::catchUp);
    time("late obligation and event, by a scan", asked, unindexed::catchUp);
    if (Stream.of(live, indexed, unindexed).anyMatch(node -> node.matches != asked)) {
      throw new IllegalStateException("A settler did not find each match once");
    }
  }

  private void time(String name, long count, Runnable work) {
    long start = System.nanoTime();
    work.run();
    nanos
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add((System.nanoTime() - start) / (double) count);
  }

  /** A settler, with its journal and its asker. */
  private final class Node implements SavedEpochs, Answerer.Reply {
    private final Settler settler;
    private int next;
    private long matches;

    Node(long indexBytes) {
      settler =
          new Settler(
              0,
              this,
              SECRET,
              0,
              null,
              () -> SettlerLimits.USUAL.withIndexBytes(indexBytes),
              Scratch.NONE);
      settler.addPlan(PLAN);
    }

    void takeEpoch() {
      next++;
      work();
    }

    void keepUp() {
      while (next < EPOCHS) {
        if (next < batches.size()) {
          settler.accept(batches.get(next), -1, this);
        }
        takeEpoch();
      }
    }

    void catchUp() {
      batches.forEach(batch -> settler.accept(batch, -1, this));
      work();
    }

    private void work() {
      boolean busy = true;
      while (busy) {
        busy = settler.step(20_000);
      }
    }

    @Override
    public long first() {
      return 0;
    }

    @Override
    public long next() {
      return next;
    }

    @Override
    public boolean closed() {
      return false;
    }

    @Override
    public Batch read(long epoch) {
      return epochs.get((int) epoch);
    }

    @Override
    public Optional<byte[]> checkpoint() {
      return Optional.empty();
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

    @Override
    public void releaseBefore(long epoch) {}

    @Override
    public void send(Answers answers) {
      matches += answers.matches().size();
    }

    @Override
    public boolean hasCredit() {
      return true;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void onCancel(Runnable action) {}
  }
}
