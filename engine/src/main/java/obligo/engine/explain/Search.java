package obligo.engine.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import obligo.engine.late.LateTriggers;
import obligo.formats.BatchBytes;
import obligo.formats.BytePatterns;
import obligo.formats.EventJson;
import obligo.formats.EvidenceTexts;
import obligo.formats.Vocabulary;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.language.Value;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.SavedEpochs;

/** Looks through a journal for the events that have some value in any of their fields. */
public final class Search {
  /** A search stops once its hits take this much, however few they are. */
  private static final long MAX_BYTES = 1 << 20;

  private static final int BYTES_OF_A_MEMBER = 64;

  /** An event, where it is in its node's journal, and by how many epochs it came late. */
  public record Hit(
      long epoch, int index, Map<String, Object> event, long leastDelay, long mostDelay) {
    /** Only a journal says whether an event came late. */
    public Hit(long epoch, int index, Map<String, Object> event) {
      this(epoch, index, event, 0, -1);
    }

    static Hit of(Batch saved, long epoch, int index, Map<String, Object> event) {
      Batch.Delay delay =
          index < saved.lateEvents() ? saved.marks().delays().get(index) : new Batch.Delay(0, 0);
      return new Hit(epoch, index, event, delay.least(), delay.most());
    }

    public boolean hasItsTime() {
      return mostDelay >= 0;
    }

    /** As {@link LateTriggers#delayOf}. */
    public int delay() {
      return LateTriggers.exactly(leastDelay, mostDelay);
    }

    /** About how much memory it takes. */
    public long bytes() {
      return event.entrySet().stream()
          .mapToLong(member -> member.getKey().length() + member.getValue().toString().length())
          .map(chars -> BYTES_OF_A_MEMBER + Character.BYTES * chars)
          .sum();
    }
  }

  /**
   * What was found.
   *
   * @param firstKept the oldest epoch that the journal retains
   * @param leftThrough the newest epoch that was not searched in full; -1 if none is left
   * @param hits newest first
   * @param leavesUnsealed whether a source may have saved events of these epochs that it has yet to
   *     seal
   */
  public record Result(long firstKept, long leftThrough, List<Hit> hits, boolean leavesUnsealed) {
    Result(long firstKept, long leftThrough, List<Hit> hits) {
      this(firstKept, leftThrough, hits, false);
    }

    public Result leavingUnsealed(boolean any) {
      return new Result(firstKept, leftThrough, hits, any);
    }
  }

  private record Wanted(Field field, Literal value) {}

  private final String key;
  private final EventJson json;
  private final BytePatterns stored;
  private final Set<Literal> inEvidence = new HashSet<>();
  private final List<List<Wanted>> byType = new ArrayList<>();

  /** The key is taken as a value of each type that it can be read as. */
  public Search(Vocabulary vocabulary, String key) {
    this.key = key;
    json = new EventJson(vocabulary);
    List<byte[]> forms = new ArrayList<>();
    for (EventType type : vocabulary.schema().types()) {
      List<Wanted> wanted = new ArrayList<>();
      for (Field field : type.fields()) {
        Literals.read(key, field, vocabulary.topology())
            .ifPresent(value -> wanted.add(new Wanted(field, value)));
      }
      for (Wanted each : wanted) {
        Event example = type.blank();
        each.value.putIn(example, each.field);
        if (each.value instanceof Literal.Text) {
          EvidenceTexts.cutsOf(key, example).forEach(cut -> inEvidence.add(new Literal.Text(cut)));
        } else {
          inEvidence.add(each.value);
        }
        forms.addAll(BatchBytes.storedForms(example, each.field));
      }
      byType.add(wanted);
    }
    stored = new BytePatterns(forms);
  }

  /** Whether an event at this node starts an instance of the rule. */
  public static boolean triggers(Event event, int node, Rule rule) {
    return triggers(event, node, rule, UnaryOperator.identity());
  }

  /**
   * The same for an event that a search has found, whose long texts are cut. Where {@link
   * #needsWholeTexts}, it is true if it may be.
   */
  public static boolean hitTriggers(Event found, int node, Rule rule) {
    return triggers(
        found,
        node,
        rule,
        tests ->
            FieldTests.forCutTexts(
                needsWholeTexts(found, rule)
                    ? tests.stream().filter(FieldTest.Simple.class::isInstance).toList()
                    : tests,
                found));
  }

  /** Whether a general test of the rule's trigger reads a text that may have been cut in a hit. */
  public static boolean needsWholeTexts(Event found, Rule rule) {
    return rule.trigger() instanceof Trigger.OnEvent on
        && on.type().id() == found.type()
        && EvidenceTexts.wereCut(found)
        && on.tests().stream()
            .flatMap(
                test ->
                    test instanceof FieldTest.General(var condition)
                        ? condition.leaves()
                        : Stream.empty())
            .anyMatch(
                leaf ->
                    leaf instanceof Value.OwnField(var field) && field.type() == FieldType.TEXT);
  }

  private static boolean triggers(
      Event event, int node, Rule rule, UnaryOperator<List<FieldTest>> adapt) {
    return rule.trigger() instanceof Trigger.OnEvent on
        && on.type().id() == event.type()
        && FieldTests.passes(adapt.apply(on.tests()), event, event)
        && on.place().members().contains(node);
  }

  /** The event at one place in a journal, if it is there and of a declared type. */
  public static Result at(SavedEpochs journal, long epoch, int index, Vocabulary known) {
    long firstKept = journal.first();
    List<Event> saved =
        epoch >= firstKept && epoch < journal.next() ? journal.read(epoch).events() : List.of();
    Event event = index >= 0 && index < saved.size() ? saved.get(index) : Event.UNDECLARED;
    return new Result(
        firstKept,
        -1,
        event.type() >= 0 && event.type() < known.schema().types().size()
            ? List.of(
                Hit.of(journal.read(epoch), epoch, index, new EventJson(known).members(event)))
            : List.of());
  }

  /**
   * Searches these epochs from the newest back, even one that is open, and asks {@code mayGoOn}
   * before each. Long texts are cut as in evidence.
   */
  public Result in(
      SavedEpochs journal, JournalAnswer.Span epochs, int limit, BooleanSupplier mayGoOn) {
    List<Hit> hits = new ArrayList<>();
    long bytes = 0;
    long epoch = Math.min(epochs.to(), journal.next());
    for (; epoch >= Math.max(epochs.from(), journal.first()); epoch--) {
      if (!mayGoOn.getAsBoolean()) {
        return new Result(journal.first(), epoch, hits);
      }
      if (!journal.mayHold(epoch, stored::occurIn)) {
        continue;
      }
      Batch saved = journal.readSoFar(epoch);
      List<Event> events = saved.events();
      for (int index = events.size() - 1; index >= 0; index--) {
        if (matches(events.get(index))) {
          if (hits.size() == limit || bytes >= MAX_BYTES) {
            return new Result(journal.first(), epoch, hits);
          }
          Map<String, Object> members = json.members(EvidenceTexts.cut(events.get(index)));
          hits.add(Hit.of(saved, epoch, index, members));
          bytes += hits.getLast().bytes();
        }
      }
    }
    return new Result(journal.first(), -1, hits);
  }

  /** An event that {@link #matchesEvidence} has one of these in a field. */
  public Set<Literal> valuesInEvidence() {
    return Set.copyOf(inEvidence);
  }

  /** Whether an event from the verdict log has the value, though its long texts are cut. */
  public boolean matchesEvidence(Event trigger) {
    String[] texts =
        Arrays.stream(trigger.texts())
            .map(text -> inEvidence.contains(new Literal.Text(text)) ? key : text)
            .toArray(String[]::new);
    return matches(new Event(trigger.type(), trigger.words(), texts));
  }

  /** Whether an event with whole texts has the value. */
  public boolean matches(Event event) {
    for (Wanted wanted :
        event.type() < 0 || event.type() >= byType.size()
            ? List.<Wanted>of()
            : byType.get(event.type())) {
      if (!wanted.field.isAbsentIn(event) && Literal.of(event, wanted.field).equals(wanted.value)) {
        return true;
      }
    }
    return false;
  }
}
