package obligo.formats;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a batch, for journals and for requests. It holds declared fields only. An
 * instance may be shared by threads.
 *
 * <pre>
 * batch = flags epoch offset (through - epoch) count known? (late | marks)? bookmark? event*    all varints
 * flags = end (2 bits) | restate &lt;&lt; 2 | close &lt;&lt; 3 | has late &lt;&lt; 4 | has marks &lt;&lt; 5
 *       | has bookmark &lt;&lt; 6            only if stored: see {@link BookmarkBytes}
 *       | has repeats &lt;&lt; 7             only then do its marks say which events may be such
 *       | has known &lt;&lt; 8               how many types of events its restatement knows
 * marks = count (least (most - least) mayRepeat?)* (firstTurn &lt;&lt; 1 | keepsStates)  only if stored
 * late  = count                       in their place, in version 6 of the journal
 * event = (type + 1) field*           in the order declared; 0 alone is an undeclared event
 *       | 2^24 type form field*       one that has added fields: see {@link EventForms}
 * field = int: zigzag | bool, node: varint | uuid: 16 bytes | text: see {@link ByteWriter#writeText}
 *         a decimal is its int. An optional field is 0 and then its value, or 1 if it is absent
 * </pre>
 *
 * What is {@linkplain #stored stored} may also hold types that were declared after its schema.
 * Those give their own lengths, so that a replica can read its journal with nothing else at hand.
 */
public final class BatchBytes {
  private static final List<Batch.End> ENDS =
      List.of(Batch.End.SEAL, Batch.End.MORE, Batch.End.GAP);
  private static final int END_BITS = 3;
  private static final int RESTATE = 4;
  private static final int CLOSE = 8;
  private static final int HAS_LATE = 16;
  private static final int HAS_MARKS = 32;
  private static final int HAS_BOOKMARK = 64;
  private static final int HAS_REPEATS = 128;
  private static final int HAS_KNOWN = 256;
  private static final int ONLY_IF_STORED = HAS_LATE | HAS_MARKS | HAS_BOOKMARK | HAS_REPEATS;
  private static final int MOST_RECENT_TEXTS = 2048;
  private static final int USUAL_EVENT_BYTES = 28;

  private final EventType[] types;
  private final Field[][] fieldsOfType;

  /** Null for a type that has gained no fields. */
  private final @Nullable EventForms[] forms;

  private final int nodes;
  private final BitSet numbersOfHubs = new BitSet();
  private final boolean isStored;

  /** For a topology of that many nodes. */
  public BatchBytes(Schema schema, int nodes) {
    this(schema, nodes, false);
  }

  private BatchBytes(Schema schema, int nodes, boolean isStored) {
    this.isStored = isStored;
    this.types = schema.types().toArray(EventType[]::new);
    this.fieldsOfType =
        Arrays.stream(types)
            .map(type -> type.form(0).fields().toArray(Field[]::new))
            .toArray(Field[][]::new);
    this.forms =
        Arrays.stream(types)
            .map(type -> type.added().isEmpty() ? null : new EventForms(type))
            .toArray(EventForms[]::new);
    this.nodes = nodes;
  }

  public BatchBytes(Vocabulary vocabulary) {
    this(vocabulary.schema(), vocabulary.topology().nodes().size());
    numbersOfHubs.set(0, nodes);
    vocabulary.topology().numbers().forEach(numbersOfHubs::clear);
  }

  /** For events that have been checked, under a cluster's first schema. */
  public static BatchBytes stored(Schema first) {
    return new BatchBytes(first, Integer.MAX_VALUE, true);
  }

  public byte[] encode(Batch batch) {
    ByteWriter out = new ByteWriter(32 + USUAL_EVENT_BYTES * batch.events().size());
    write(batch, out);
    return out.toByteArray();
  }

  /** Reads bytes that are exactly one batch. */
  public Batch decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Batch batch = read(in);
    in.expectEnd();
    return batch;
  }

  /** Throws rather than store a batch whose epochs or indexes {@link #read} would refuse. */
  public void write(Batch batch, ByteWriter out) {
    if (isStored) {
      BatchLimits.check(batch, mostThroughEpochs());
    }
    boolean hasKnown = batch.marks().knownTypes() != Batch.Marks.UNSAID;
    boolean hasMarks = !batch.marks().knowing(Batch.Marks.UNSAID).equals(Batch.Marks.NONE);
    boolean hasRepeats =
        hasMarks && batch.marks().delays().stream().anyMatch(Batch.Delay::mayRepeat);
    out.writeVarint(
        ENDS.indexOf(batch.end())
            | (batch.restate() ? RESTATE : 0)
            | (batch.close() ? CLOSE : 0)
            | (hasMarks ? HAS_MARKS : 0)
            | (batch.marks().bookmark().isEmpty() ? 0 : HAS_BOOKMARK)
            | (hasRepeats ? HAS_REPEATS : 0)
            | (hasKnown ? HAS_KNOWN : 0));
    out.writeVarint(batch.epoch());
    out.writeVarint(batch.offset());
    out.writeVarint(batch.through() - batch.epoch());
    out.writeVarint(batch.events().size());
    if (hasKnown) {
      out.writeVarint(batch.marks().knownTypes());
    }
    if (hasMarks) {
      writeMarks(batch.marks(), hasRepeats, out);
    }
    for (Event event : batch.events()) {
      writeEvent(event, out);
    }
  }

  private static void writeMarks(Batch.Marks marks, boolean hasRepeats, ByteWriter out) {
    out.writeVarint(marks.delays().size());
    for (Batch.Delay delay : marks.delays()) {
      out.writeVarint(delay.least());
      out.writeVarint(delay.most() - delay.least());
      if (hasRepeats) {
        out.writeBool(delay.mayRepeat());
      }
    }
    out.writeVarint(2L * marks.firstTurn() + (marks.keepsStates() ? 1 : 0));
    if (!marks.bookmark().isEmpty()) {
      BookmarkBytes.write(marks.bookmark(), out);
    }
  }

  /**
   * Whether an encoded batch says which types its restatement knows. That flag is in the second
   * byte of a varint. Whether the bytes are sound is for their reader to say.
   */
  static boolean saysWhatItKnows(byte[] encoded) {
    return encoded.length > 1 && encoded[0] < 0 && (encoded[1] & (HAS_KNOWN >> 7)) != 0;
  }

  private static Batch.Marks readMarks(int flags, int events, ByteReader in) {
    int knownTypes = (flags & HAS_KNOWN) == 0 ? Batch.Marks.UNSAID : in.readInt();
    return readMarksOfASource(flags, events, in).knowing(knownTypes);
  }

  private static Batch.Marks readMarksOfASource(int flags, int events, ByteReader in) {
    if ((flags & (HAS_LATE | HAS_MARKS)) == 0) {
      return Batch.Marks.NONE;
    }
    int late = in.readBelow(events + 1);
    if ((flags & HAS_MARKS) == 0) {
      return new Batch.Marks(Collections.nCopies(late, Batch.Delay.UNKNOWN), 0, false);
    }
    List<Batch.Delay> delays = new ArrayList<>(late);
    for (int i = 0; i < late; i++) {
      long least = in.readVarint();
      long most = least + in.readVarint();
      delays.add(new Batch.Delay(least, most, (flags & HAS_REPEATS) != 0 && in.readBool()));
    }
    long ofStates = in.readAtMost(2L * events + 1);
    List<Long> bookmark = (flags & HAS_BOOKMARK) == 0 ? List.of() : BookmarkBytes.read(in);
    return new Batch.Marks(
        delays, (int) (ofStates / 2), ofStates % 2 == 1, bookmark, Batch.Marks.UNSAID);
  }

  /** Reads the head of a stored batch, and says how many events follow. They need not be there. */
  public static int skipToStoredEvents(ByteReader in) {
    int flags = in.readBelow(2 * HAS_KNOWN);
    in.readVarint();
    in.readVarint();
    in.readVarint();
    int count = in.readBelow(1 << 24);
    readMarks(flags, count, in);
    return count;
  }

  public Batch read(ByteReader in) {
    return read(in, unused -> {});
  }

  /** Reads one that is stored in a journal of that version. */
  public Batch readFromJournal(int version, ByteReader in) {
    Batch batch = read(in);
    return DelayedEvents.marksRepeats(version) ? batch : batch.withPossibleRepeats();
  }

  /**
   * The same as {@link #read(ByteReader)}, telling {@code memory} of the heap that it takes. See
   * {@link DecodedSize}.
   */
  Batch read(ByteReader in, LongConsumer memory) {
    int flags = in.readBelow(2 * HAS_KNOWN);
    if (!isStored && (flags & ONLY_IF_STORED) != 0) {
      throw in.bad("only a journal's batches have such marks");
    }
    if ((flags & END_BITS) >= ENDS.size()) {
      throw in.bad("no batch ends that way");
    }
    long epoch = in.readAtMost(Epochs.MAX);
    int offset = in.readInt();
    long through = epoch + in.readAtMost(mostThroughEpochs());
    int count = in.readCount();
    Batch.Marks marks = readMarks(flags, count, in);
    memory.accept(DecodedSize.BATCH + DecodedSize.EVENT * count);
    Event[] events = new Event[count];
    @Nullable String[] recentTexts =
        new String[Integer.highestOneBit(Math.max(1, Math.min(count, MOST_RECENT_TEXTS)))];
    for (int i = 0; i < events.length; i++) {
      events[i] = readEvent(in, recentTexts);
      memory.accept(DecodedSize.ofFields(events[i]));
    }
    return BatchLimits.check(
        new Batch(
            epoch,
            offset,
            Arrays.asList(events),
            ENDS.get(flags & END_BITS),
            through,
            (flags & RESTATE) != 0,
            (flags & CLOSE) != 0,
            marks),
        mostThroughEpochs());
  }

  /** Journals up to level 4 may hold all the epochs of a lost site as one gap. */
  private long mostThroughEpochs() {
    return isStored ? Epochs.MAX : BatchLimits.MAX_THROUGH_EPOCHS;
  }

  public void writeEvent(Event event, ByteWriter out) {
    EventForms own = event.type() >= 0 && event.type() < forms.length ? forms[event.type()] : null;
    int form = own == null ? 0 : own.earliestFor(event);
    if (own != null && form > 0) {
      out.writeVarint(EventForms.EXTENDED + 1L);
      out.writeVarint(event.type());
      out.writeVarint(own.digest(form));
      writeFields(event, own.form(form).fields().toArray(Field[]::new), out);
      return;
    }
    out.writeVarint(event.type() + 1L);
    if (event.type() < 0) {
      return;
    }
    if (isStored && event.type() >= types.length) {
      writeWithLengths(event, out);
      return;
    }
    writeFields(event, fieldsOfType[event.type()], out);
  }

  private static void writeFields(Event event, Field[] fields, ByteWriter out) {
    for (Field field : fields) {
      if (field.isOptional()) {
        out.writeVarint(event.words()[field.absenceSlot()]);
      }
      if (!field.isAbsentIn(event)) {
        write(event, field, out);
      }
    }
  }

  /**
   * For a {@linkplain #stored stored} event that must come back with just the fields that it has.
   */
  public void writeInItsForm(Event event, ByteWriter out) {
    int id = event.type();
    if (id >= 0 && id < types.length && event.words().length != types[id].wordCount()) {
      writeEvent(EventForms.wrapped(event, id, 0), out);
    } else {
      writeEvent(event, out);
    }
  }

  public Event readInItsForm(ByteReader in) {
    return EventForms.unwrapped(readEvent(in));
  }

  /** Strings of bytes, one of which is in every encoded event that has this value in this field. */
  public static List<byte[]> storedForms(Event event, Field field) {
    var out = new ByteWriter();
    write(event, field, out);
    if (field.type() == FieldType.TEXT) {
      return List.of(out.toByteArray());
    }
    var withLengths = new ByteWriter();
    withLengths.writeZigzag(event.words()[field.slot()]);
    return List.of(out.toByteArray(), withLengths.toByteArray());
  }

  /** An event's fields, in a form that takes no schema to read. */
  static void writeWithLengths(Event event, ByteWriter out) {
    out.writeVarint(event.words().length);
    for (long word : event.words()) {
      out.writeZigzag(word);
    }
    out.writeVarint(event.texts().length);
    for (String text : event.texts()) {
      out.writeText(text);
    }
  }

  static Event readWithLengths(int type, ByteReader in) {
    long[] words = new long[in.readCount()];
    for (int i = 0; i < words.length; i++) {
      words[i] = in.readZigzag();
    }
    String[] texts = new String[in.readCount()];
    for (int i = 0; i < texts.length; i++) {
      texts[i] = in.readText();
    }
    return new Event(type, words, texts);
  }

  private static void write(Event event, Field field, ByteWriter out) {
    long[] words = event.words();
    int slot = field.slot();
    switch (field.type()) {
      case INT -> out.writeZigzag(words[slot]);
      case BOOL, NODE -> out.writeVarint(words[slot]);
      case TEXT -> out.writeText(event.texts()[slot]);
      case UUID -> {
        out.writeLong(words[slot]);
        out.writeLong(words[slot + 1]);
      }
    }
  }

  int readNode(ByteReader in) {
    int node = in.readBelow(nodes);
    if (numbersOfHubs.get(node)) {
      throw in.bad("no node has the number " + node);
    }
    return node;
  }

  public Event readEvent(ByteReader in) {
    return readEvent(in, new String[1]);
  }

  private Event readEvent(ByteReader in, @Nullable String[] recentTexts) {
    int id = in.readInt() - 1;
    if (id < 0) {
      return Event.UNDECLARED;
    }
    if (id >= types.length) {
      return isStored ? readWithLengths(id, in) : readLaterForm(id, in, recentTexts);
    }
    EventForms own = forms[id];
    return own == null
        ? readFields(types[id].blank(), fieldsOfType[id], in, recentTexts)
        : types[id].fit(readFields(own.form(0).blank(), fieldsOfType[id], in, recentTexts));
  }

  private Event readLaterForm(int mark, ByteReader in, @Nullable String[] recentTexts) {
    if (mark != EventForms.EXTENDED) {
      throw in.bad((mark + 1) + " is above the limit of " + types.length);
    }
    int id = in.readBelow(types.length);
    EventForms own = forms[id];
    int number = own == null ? -1 : own.withDigest(in.readVarint());
    if (own == null || number < 0) {
      throw new NotDeclared("an event has fields that " + types[id].name() + " does not declare");
    }
    EventType form = own.form(number);
    return types[id].fit(
        readFields(form.blank(), form.fields().toArray(Field[]::new), in, recentTexts));
  }

  private Event readFields(
      Event event, Field[] fields, ByteReader in, @Nullable String[] recentTexts) {
    long[] words = event.words();
    for (Field field : fields) {
      if (field.isOptional() && in.readBelow(2) == 1) {
        field.leaveOutOf(event);
        continue;
      }
      int slot = field.slot();
      switch (field.type()) {
        case INT -> {
          words[slot] = in.readZigzag();
          if (words[slot] < 0 && field.declared().nonNegative()) {
            throw in.bad("field \"" + field.name() + "\" must not be negative");
          }
        }
        case BOOL -> words[slot] = in.readBelow(2);
        case NODE -> words[slot] = readNode(in);
        case TEXT -> event.texts()[slot] = BatchLimits.checkText(in.readText(recentTexts));
        case UUID -> {
          words[slot] = in.readLong();
          words[slot + 1] = in.readLong();
        }
      }
    }
    return event;
  }
}
