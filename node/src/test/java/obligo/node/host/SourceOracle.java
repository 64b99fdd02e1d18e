package obligo.node.host;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import obligo.model.Batch;
import obligo.node.host.SimulatedWriter.Sale;

/** Compares a source's batches with its writers' records, sorted. Each method is an invariant. */
final class SourceOracle {
  /** Every writer has begun by then. */
  private static final long WATCHED_FROM_MS = 300;

  /** A source by arrival takes a delay of a second as part of a post's way. */
  private static final long SLIGHT_DELAY_MS = 1200;

  private final SimulatedCluster cluster;
  private final List<SimulatedWriter> writers;
  private final List<Sale> sorted = new ArrayList<>();
  private final Map<Long, Long> timesMs = new HashMap<>();
  private final NavigableMap<Long, Batch> byEpoch = new TreeMap<>();
  private final Map<Long, List<Batch>> byNumber = new HashMap<>();

  /** Later epochs were ended by closing the node. */
  private final long endMs;

  SourceOracle(SimulatedCluster cluster, List<SimulatedWriter> writers, long endMs) {
    this.cluster = cluster;
    this.writers = writers;
    this.endMs = endMs;
    writers.forEach(writer -> sorted.addAll(writer.sales));
    sorted.sort(Comparator.comparingLong((Sale it) -> it.timeMs).thenComparingLong(it -> it.n));
    sorted.forEach(sale -> timesMs.put(sale.n, sale.timeMs));
    long next = cluster.epochAt(0);
    for (Batch batch : cluster.journal.batches) {
      require(batch.epoch() == next, () -> "batches do not follow one another: " + batch);
      next = batch.next().epoch();
      byEpoch.put(batch.epoch(), batch);
      numbersIn(batch).forEach(n -> byNumber.computeIfAbsent(n, _ -> new ArrayList<>()).add(batch));
    }
  }

  /** An id is kept while its epoch is open, and otherwise for {@code repeats_within}. */
  void nothingIsSavedTwice() {
    for (Sale sale : sorted) {
      long copies =
          batchesWith(sale).stream()
              .filter(it -> !sale.mayBeForgotten || it.epoch() == cluster.epochAt(sale.timeMs))
              .count();
      require(
          copies <= 1,
          () ->
              "saved twice: "
                  + sale
                  + ", in "
                  + batchesWith(sale).stream().map(this::span).toList());
    }
  }

  void nothingAcknowledgedIsLost() {
    for (Sale sale : sorted) {
      require(
          sale.acknowledgedMs == 0 || !batchesWith(sale).isEmpty(),
          () -> "acknowledged and lost: " + sale);
    }
  }

  /**
   * An epoch that is no gap has each record of its time, in order, and no other that is on time.
   */
  void eachSealedEpochHasJustItsRecords() {
    Map<Long, List<Long>> expected = new HashMap<>();
    for (Sale sale : sorted.stream().filter(it -> it.timeMs < endMs).toList()) {
      long epoch = cluster.epochAt(sale.timeMs);
      Batch batch = byEpoch.floorEntry(epoch).getValue();
      boolean isThere = batch.epoch() == epoch && numbersIn(batch).contains(sale.n);
      if (isThere) {
        expected.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(sale.n);
      }
      require(
          isThere || isGap(batch) || sale.mayGoUnnoticed,
          () ->
              "a false seal: %s lacks %s, which is in %s"
                  .formatted(
                      span(batch), sale, batchesWith(sale).stream().map(this::span).toList()));
    }
    for (Batch batch : byEpoch.headMap(cluster.epochAt(endMs)).values()) {
      List<Long> numbers = numbersIn(batch);
      List<Long> onTime = numbers.subList(batch.marks().delays().size(), numbers.size());
      List<Long> wanted = expected.getOrDefault(batch.epoch(), List.of());
      require(
          isGap(batch) || sameButForTies(onTime, wanted),
          () -> "other records: %s has %s for %s".formatted(span(batch), onTime, wanted));
    }
  }

  /** Records of one time have the order of their arrival, unless their writers are exact. */
  private boolean sameButForTies(List<Long> found, List<Long> wanted) {
    if (found.equals(wanted) || writers.getFirst() instanceof SimulatedExactWriter) {
      return found.equals(wanted);
    }
    return found.containsAll(wanted) && timesOf(found).equals(timesOf(wanted));
  }

  private List<Long> timesOf(List<Long> numbers) {
    return numbers.stream().map(timesMs::get).toList();
  }

  /**
   * By arrival, a record that the cluster has kept waiting must not pass for one of a later time.
   */
  void whatWasPutOffIsInAGap() {
    for (Sale sale : sorted) {
      for (Batch batch : batchesWith(sale)) {
        require(
            isGap(batch)
                || sale.mayGoUnnoticed
                || cluster.startOf(batch.epoch()) <= sale.timeMs + SLIGHT_DELAY_MS,
            () -> "put off: " + sale + " is in " + span(batch));
      }
    }
  }

  /** {@code givenUpUntilMs} is the end of what a restore or an operator has given up, or 0. */
  void theOnlyGapsAreDeclared(long givenUpUntilMs) {
    for (long epoch = cluster.epochAt(Math.max(WATCHED_FROM_MS, givenUpUntilMs));
        epoch < cluster.epochAt(endMs);
        epoch++) {
      Batch batch = byEpoch.floorEntry(epoch).getValue();
      require(!isGap(batch) || isDeclaredLost(epoch), () -> "a needless gap: " + span(batch));
      require(
          givenUpUntilMs > 0 || batch.marks().delays().isEmpty(),
          () -> "a late event: in " + span(batch));
    }
  }

  /**
   * A sale turns its key on for good. So the keys of earlier sales are on, or else unknown.
   *
   * @return whether the keys that are not on are known to be off at the end
   */
  boolean noStateIsFalselyOff() {
    Set<Long> on = new HashSet<>();
    boolean areOthersOff = false;
    int checked = 0;
    for (Batch batch : byEpoch.headMap(cluster.epochAt(endMs)).values()) {
      if (batch.restate()) {
        on.clear();
        checked = 0;
        areOthersOff = true;
      }
      on.addAll(numbersIn(batch));
      areOthersOff &= !isGap(batch) || batch.marks().keepsStates();
      long untilMs = areOthersOff && !isGap(batch) ? cluster.startOf(batch.epoch()) : 0;
      for (; checked < sorted.size() && sorted.get(checked).timeMs < untilMs; checked++) {
        Sale sale = sorted.get(checked);
        boolean wasSaved = sale.acknowledgedMs > 0 || sale.wasTakenBack;
        require(
            on.contains(sale.n) || !wasSaved || sale.mayGoUnnoticed,
            () -> "a state is falsely off: that of %s, in %s".formatted(sale, span(batch)));
      }
    }
    return areOthersOff;
  }

  void noGapLiesBetween(long fromMs, long untilMs) {
    for (long epoch = cluster.epochAt(fromMs); epoch < cluster.epochAt(untilMs); epoch++) {
      Batch batch = byEpoch.floorEntry(epoch).getValue();
      require(!isGap(batch), () -> "a needless gap: " + span(batch));
    }
  }

  private boolean isDeclaredLost(long epoch) {
    return writers.stream()
        .filter(SimulatedExactWriter.class::isInstance)
        .flatMap(writer -> ((SimulatedExactWriter) writer).losses.stream())
        .anyMatch(
            loss ->
                cluster.epochAt(loss.fromMs()) <= epoch
                    && epoch <= cluster.epochAt(loss.untilMs()));
  }

  private List<Batch> batchesWith(Sale sale) {
    return byNumber.getOrDefault(sale.n, List.of());
  }

  private static List<Long> numbersIn(Batch batch) {
    return batch.events().stream().map(event -> event.words()[0]).toList();
  }

  private static boolean isGap(Batch batch) {
    return batch.end() == Batch.End.GAP;
  }

  private String span(Batch batch) {
    return "the %s of %d to %d ms"
        .formatted(
            isGap(batch) ? "gap" : "seal",
            cluster.startOf(batch.epoch()),
            cluster.startOf(batch.through() + 1));
  }

  private static void require(boolean holds, Supplier<String> otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise.get());
    }
  }
}
