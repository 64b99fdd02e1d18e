package obligo.verdicts.records;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.formats.BatchBytes;
import obligo.formats.BatchLimits;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Zigzag;
import obligo.language.RuleSet;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Evidence;
import obligo.model.Field;
import obligo.model.Schema;
import obligo.model.Verdict;
import obligo.verdicts.coding.BitModel;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.coding.RecentValues;
import obligo.verdicts.pending.Decisions;
import obligo.verdicts.pending.Decisions.Failure;
import obligo.verdicts.pending.EpochInstances;

/**
 * Codes the verdicts that are not met, with their evidence. An event that fails several rules is
 * sent once. A reason is split into its words, which recur, and its numbers. The same code writes
 * and reads, and a reader passes placeholders for the values.
 *
 * <p>A met verdict with a trigger, and a trigger's delay, are coded as a preface to the reason. So
 * they take no bit from verdicts that have neither.
 */
final class FailureCodec {
  private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]{0,14}");
  private static final Pattern PREFACE = Pattern.compile("\0(met)?([0-9]{1,9})\0");
  private static final int MAX_LENGTH = 1 << 24;
  private static final Evidence BLANK = new Evidence(null, "");

  /** The fields of events, and the numbers of reasons, share this many bit models each. */
  private static final int PLACES = 16;

  private enum Flag {
    BROKEN,
    HAS_EVIDENCE,
    HAS_TRIGGER
  }

  private enum Count {
    FAILURES,
    FIRST_INSTANCE,
    NEXT_INSTANCE,
    TYPE,
    PIECES,
    LENGTH
  }

  /** A reason's pieces of wording, and the numbers between them. */
  private record Split(String reason, List<String> wording, LongList numbers) {
    static Split of(String reason) {
      String[] parts = NUMBER.splitWithDelimiters(reason, -1);
      var split = new Split(reason, new ArrayList<>(List.of(parts[0])), new LongArrayList());
      for (int i = 1; i < parts.length; i += 2) {
        split.numbers.add(Long.parseLong(parts[i]));
        split.wording.add(parts[i + 1]);
      }
      return split;
    }
  }

  private final BatchBytes format;
  private final BitModel flags = new BitModel(Flag.values().length);
  private final BitModel counts = new BitModel(Count.values().length * Coder.NUMBER_CONTEXTS);
  private final BitModel fields = new BitModel(PLACES * Coder.NUMBER_CONTEXTS);
  private final BitModel isEpoch = new BitModel(PLACES);
  private final BitModel numbers = new BitModel(2 * PLACES * Coder.NUMBER_CONTEXTS);
  private final BitModel letters = new BitModel(Coder.symbolContexts(128));
  private final RecentValues<Event> events = new RecentValues<>();
  private final RecentValues<String> texts = new RecentValues<>();
  private final RecentValues<List<String>> wordings = new RecentValues<>();

  /** In a flood of failures, one reason follows itself. */
  private Split lastSplit = Split.of("");

  FailureCodec(Schema first) {
    this.format = BatchBytes.stored(first);
  }

  /** The rules are those of the version in force in the decisions' epoch. */
  void code(Coder coder, Decisions decisions, RuleSet rules) {
    EpochInstances epochInstances = decisions.epochInstances;
    List<Failure> failures = decisions.failures;
    int count = count(coder, Count.FAILURES, epochInstances.instances(), failures.size());
    int from = 0;
    for (int i = 0; i < count; i++) {
      Failure given = coder.reading() ? new Failure(from, Verdict.BROKEN, null) : failures.get(i);
      Count kind = i == 0 ? Count.FIRST_INSTANCE : Count.NEXT_INSTANCE;
      int instance =
          from + count(coder, kind, epochInstances.instances() - from - 1, given.instance() - from);
      Failure coded = code(coder, given, epochInstances.epoch(), rules);
      if (coder.reading()) {
        failures.add(new Failure(instance, coded.verdict(), coded.evidence()));
      }
      from = instance + 1;
    }
  }

  /** The verdict and evidence of one failure, without its place. */
  Failure code(Coder coder, Failure given, long epoch, RuleSet rules) {
    boolean broken = flag(coder, Flag.BROKEN, given.verdict() == Verdict.BROKEN);
    Evidence evidence =
        flag(coder, Flag.HAS_EVIDENCE, given.evidence() != null)
            ? evidence(coder, withPreface(given), epoch, rules)
            : null;
    return withoutPreface(
        new Failure(given.instance(), broken ? Verdict.BROKEN : Verdict.UNDECIDED, evidence));
  }

  private static Evidence withPreface(Failure given) {
    Evidence it = Objects.requireNonNullElse(given.evidence(), BLANK);
    boolean isMet = given.verdict() == Verdict.MET;
    return isMet || it.delay() > 0 || it.reason().startsWith("\0")
        ? it.withReason((isMet ? "\0met" : "\0") + it.delay() + "\0" + it.reason())
        : it;
  }

  private static Failure withoutPreface(Failure coded) {
    Evidence it = coded.evidence();
    if (it == null || !it.reason().startsWith("\0")) {
      return coded;
    }
    Matcher preface = PREFACE.matcher(it.reason());
    if (!preface.lookingAt()) {
      return coded;
    }
    return new Failure(
        coded.instance(),
        preface.group(1) == null ? coded.verdict() : Verdict.MET,
        new Evidence(
            it.trigger(),
            it.reason().substring(preface.end()),
            Integer.parseInt(preface.group(2))));
  }

  void save(ByteWriter out) {
    odds().forEach(odds -> odds.save(out));
    events.save(out, event -> format.writeInItsForm(event, out));
    texts.save(out, out::writeText);
    wordings.save(
        out,
        pieces -> {
          out.writeVarint(pieces.size());
          pieces.forEach(out::writeText);
        });
  }

  void load(ByteReader in) {
    odds().forEach(odds -> odds.load(in));
    events.load(in, () -> format.readInItsForm(in));
    texts.load(in, in::readText);
    wordings.load(in, () -> Stream.generate(in::readText).limit(in.readCount()).toList());
  }

  private List<BitModel> odds() {
    return List.of(flags, counts, fields, isEpoch, numbers, letters);
  }

  private Evidence evidence(Coder coder, Evidence given, long epoch, RuleSet rules) {
    Event trigger = Objects.requireNonNullElse(given.trigger(), Event.UNDECLARED);
    return new Evidence(
        flag(coder, Flag.HAS_TRIGGER, trigger.type() >= 0)
            ? events.code(
                coder,
                coder.reading() ? trigger : rules.schema().type(trigger.type()).fit(trigger),
                event -> event(coder, event, rules))
            : null,
        reason(coder, given.reason(), epoch));
  }

  private Event event(Coder coder, Event given, RuleSet rules) {
    Schema schema = rules.schema();
    EventType type = schema.type(count(coder, Count.TYPE, schema.types().size() - 1, given.type()));
    long[] words = coder.reading() ? new long[type.wordCount()] : given.words().clone();
    String[] strings = new String[type.textCount()];
    var event = new Event(type.id(), words, strings);
    for (Field field : type.fields()) {
      int slot = field.slot();
      int place = (type.id() * 7 + slot) % PLACES;
      if (field.isOptional() && coder.raw(1, words[field.absenceSlot()]) == 1) {
        field.leaveOutOf(event);
        continue;
      }
      switch (field.type()) {
        case INT -> words[slot] = signed(coder, fields, place, words[slot]);
        case BOOL -> words[slot] = coder.raw(1, words[slot]);
        // It may be a node that was added after this version.
        case NODE -> words[slot] = coder.number(fields, place, Integer.MAX_VALUE, words[slot]);
        case UUID -> {
          words[slot] = coder.raw(Long.SIZE, words[slot]);
          words[slot + 1] = coder.raw(Long.SIZE, words[slot + 1]);
        }
        case TEXT -> {
          String text = coder.reading() ? "" : given.texts()[slot];
          strings[slot] = BatchLimits.checkText(texts.code(coder, text, t -> text(coder, t)));
        }
      }
    }
    return event;
  }

  private String reason(Coder coder, String given, long epoch) {
    if (!given.equals(lastSplit.reason)) {
      lastSplit = Split.of(given);
    }
    Split split = lastSplit;
    List<String> wording = wordings.code(coder, split.wording, each -> wording(coder, each));
    var reason = new StringBuilder(wording.getFirst());
    for (int i = 1; i < wording.size(); i++) {
      long number = coder.reading() ? 0 : split.numbers.getLong(i - 1);
      int place = Math.floorMod(wording.get(i - 1).hashCode(), PLACES);
      number =
          coder.flag(isEpoch, place, Math.abs(number - epoch) < number)
              ? epoch + signed(coder, numbers, PLACES + place, number - epoch)
              : coder.number(numbers, place, number);
      reason.append(number).append(wording.get(i));
    }
    return reason.toString();
  }

  private List<String> wording(Coder coder, List<String> given) {
    int count = 1 + count(coder, Count.PIECES, MAX_LENGTH, given.size() - 1);
    List<String> pieces = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      pieces.add(text(coder, coder.reading() ? "" : given.get(i)));
    }
    return pieces;
  }

  /**
   * ASCII characters have learnt probabilities. The last one is an escape, after which any other
   * character follows in full.
   */
  private String text(Coder coder, String given) {
    int length = count(coder, Count.LENGTH, MAX_LENGTH, given.length());
    var text = new StringBuilder();
    for (int i = 0; i < length; i++) {
      char unit = coder.reading() ? 0 : given.charAt(i);
      int letter = coder.symbol(letters, 0, 128, Math.min(unit, 127));
      text.append((char) (letter < 127 ? letter : coder.raw(Character.SIZE, unit)));
    }
    return text.toString();
  }

  private boolean flag(Coder coder, Flag flag, boolean value) {
    return coder.flag(flags, flag.ordinal(), value);
  }

  private int count(Coder coder, Count count, int max, int value) {
    return (int) coder.number(counts, count.ordinal(), max, value);
  }

  private static long signed(Coder coder, BitModel odds, int kind, long value) {
    return Zigzag.decode(coder.number(odds, kind, Zigzag.encode(value)));
  }
}
