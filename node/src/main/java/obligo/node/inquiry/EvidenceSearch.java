package obligo.node.inquiry;

import static obligo.storage.VerdictProbe.keyOfText;
import static obligo.storage.VerdictProbe.keyOfWord;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import obligo.engine.explain.Search;
import obligo.formats.EventJson;
import obligo.formats.VerdictJson;
import obligo.formats.Vocabulary;
import obligo.language.Literal;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.storage.LogPartition;
import obligo.storage.VerdictProbe;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a partition for the broken and undecided verdicts whose triggering event has some
 * value. The log keeps that event long after its journal has dropped it.
 */
public final class EvidenceSearch {
  /**
   * What was found.
   *
   * @param unread the verdicts before this number have not been searched. It is 0 if none is left
   */
  public record Result(List<Findings.Event> events, long unread) {}

  private record Place(long epoch, int node, int index) {}

  private final LogPartition log;
  private final Vocabulary vocabulary;
  private final EpochOffset offset;
  private final Set<Integer> nodes;
  private final Inquiry.Evidence asked;
  private final Search search;
  private final EventJson json;
  private final NavigableMap<Place, Findings.Event> found =
      new TreeMap<>(
          Comparator.comparingLong(Place::epoch)
              .thenComparingInt(Place::node)
              .thenComparingInt(Place::index));

  /** {@code nodes} are the numbers of those that are asked about. */
  public EvidenceSearch(
      LogPartition log,
      Vocabulary vocabulary,
      EpochOffset offset,
      Set<Integer> nodes,
      Inquiry.Evidence asked) {
    this.log = log;
    this.vocabulary = vocabulary;
    this.offset = offset;
    this.nodes = nodes;
    this.asked = asked;
    search = new Search(vocabulary, asked.key());
    json = new EventJson(vocabulary);
  }

  /** Finds the newest so many events, unless it may not go on. */
  public Result run(int limit, BooleanSupplier mayGoOn) {
    List<List<Long>> keys = search.valuesInEvidence().stream().map(EvidenceSearch::keysOf).toList();
    var scan =
        new LogScan(
            log,
            (node, _, _) -> nodes.contains(node),
            (rule, node, epoch, index, verdict, evidence) -> {
              keep(rule, new Place(epoch, node, index), verdict, evidence);
              if (found.size() > limit) {
                found.pollFirstEntry();
              }
            },
            mayGoOn);
    long unread =
        scan.backward(
            () -> {
              long from = found.size() < limit ? asked.from() : found.firstKey().epoch;
              return new VerdictProbe(
                  keys.isEmpty() ? Set.of() : VerdictProbe.UNMET, from, asked.to(), keys);
            },
            asked.before(),
            0);
    return new Result(List.copyOf(found.values()), unread);
  }

  private static List<Long> keysOf(Literal value) {
    return switch (value) {
      case Literal.Word(long word) -> List.of(keyOfWord(word));
      case Literal.Uuid(long high, long low) -> List.of(keyOfWord(high), keyOfWord(low));
      case Literal.Text(String text) -> List.of(keyOfText(text));
    };
  }

  private void keep(int rule, Place at, Verdict verdict, @Nullable Evidence evidence) {
    Event trigger = evidence == null ? null : evidence.trigger();
    if (evidence != null && trigger != null && search.matchesEvidence(trigger)) {
      String name = log.rulebook().inForceAt(offset.internal(at.epoch)).ruleName(rule);
      found
          .computeIfAbsent(
              at,
              _ ->
                  new Findings.Event(
                      vocabulary.nodeName(at.node),
                      at.epoch,
                      vocabulary.timeOf(at.epoch),
                      at.index,
                      json.members(trigger),
                      new ArrayList<>()))
          .instances()
          .add(new Findings.Instance(name, VerdictJson.word(verdict), evidence.reason()));
    }
  }
}
