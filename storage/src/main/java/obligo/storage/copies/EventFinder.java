package obligo.storage.copies;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.model.BadInput;
import obligo.model.EventType;
import obligo.storage.copies.Shape.Kind;
import obligo.storage.copies.Shape.Part;
import obligo.storage.disk.Pieces;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events in a leader's entries, and their fields. It follows a long command from piece to
 * piece, and passes over the event that is cut in two.
 */
final class EventFinder {
  private static final int MOST_SHAPES = 1000;
  private static final byte[] NOTHING = {};

  /** A shape, with the symbol that the stream has given it, or 0. */
  static final class Known {
    final Shape shape;
    private final Part[] fields;
    private boolean isAdmitted;
    int symbol;

    private Known(List<Long> prefix, List<Part> fields) {
      this.shape = new Shape(prefix, fields);
      this.fields = fields.toArray(Part[]::new);
    }
  }

  private record Lengths(long type, int words, int texts) {}

  private final EventLayout layout;
  private final @Nullable Known[] declared;
  private final Map<Lengths, Known> withLengths = new HashMap<>();
  private final Map<String, Integer> columns = new HashMap<>();
  private int shapes;
  private EventLayout.@Nullable Outline outline;
  private long eventsLeft;
  private long bytesLeft;
  private byte[] carried = NOTHING;
  private byte[] bytes = NOTHING;
  private ByteReader in = new ByteReader(NOTHING);
  private int firstFresh;

  /** From a place in {@link #bytes} to the same in the entry. */
  private int shift;

  /** Where each field of the event that was found begins in the entry, and where the last ends. */
  final int[] bounds = new int[Shape.MOST_FIELDS + 1];

  /** Where that event begins, or its time if it has one. */
  int start;

  boolean hasTime;

  EventFinder(EventLayout layout) {
    this.layout = layout;
    this.declared = new Known[layout.first().types().size() + 1];
  }

  void begin(byte[] entry) {
    bytes = entry;
    in = new ByteReader(entry);
    shift = 0;
    try {
      if (Pieces.readIsFirst(in)) {
        outline = layout.outlines().get();
        eventsLeft = 0;
        carried = NOTHING;
      }
    } catch (BadInput _) {
      // It is no piece of a command, so it has no events.
      outline = null;
    }
    firstFresh = in.position();
    if (carried.length > 0) {
      bytes = Arrays.copyOf(carried, carried.length + in.remaining());
      System.arraycopy(entry, firstFresh, bytes, carried.length, in.remaining());
      in = new ByteReader(bytes);
      shift = firstFresh - carried.length;
      carried = NOTHING;
    }
  }

  /** Finds the entry's next event, if it has one. */
  @Nullable Known next() {
    int from = in.position();
    try {
      for (; outline != null && in.hasMore(); from = in.position()) {
        if (eventsLeft <= 0 || bytesLeft <= 0) {
          beginRun(outline.next(in));
          continue;
        }
        Known found = readEvent();
        int length = in.position() - from;
        eventsLeft--;
        bytesLeft -= length;
        start = from + shift;
        if (found != null && start >= firstFresh && length <= Shape.MOST_EVENT_BYTES) {
          return found;
        }
      }
    } catch (BadInput _) {
      // The next piece may have the rest. If not, the command goes as bytes.
      if (bytes.length - from > Pieces.PIECE_BYTES) {
        outline = null;
      } else {
        carried = Arrays.copyOfRange(bytes, from, bytes.length);
      }
    }
    bytes = NOTHING;
    in = new ByteReader(NOTHING);
    return null;
  }

  private void beginRun(EventLayout.@Nullable Run run) {
    if (run == null) {
      outline = null;
    } else {
      eventsLeft = run.events();
      bytesLeft = run.bytes();
      hasTime = run.hasTimes();
    }
  }

  /** Null for an event that cannot be given a shape. */
  private @Nullable Known readEvent() {
    if (hasTime) {
      long _ = readVarint();
    }
    long type = readVarint();
    if (type < 0 || type >= declared.length) {
      return readWithLengths(type);
    }
    Known known = declared[(int) type];
    if (known == null) {
      known = declare((int) type);
    }
    Part[] fields = known.fields;
    for (int i = 0; i < fields.length; i++) {
      mark(i);
      if (!fields[i].isOptional() || readIsPresent()) {
        skip(fields[i].kind());
      }
    }
    mark(fields.length);
    return admit(known);
  }

  private boolean readIsPresent() {
    int absence = in.readByte();
    if (absence > 1) {
      throw in.bad("a field is neither absent nor present");
    }
    return absence == 0;
  }

  private @Nullable Known admit(Known known) {
    if (!known.isAdmitted && known.fields.length <= Shape.MOST_FIELDS && shapes < MOST_SHAPES) {
      known.isAdmitted = true;
      shapes++;
    }
    return known.isAdmitted ? known : null;
  }

  private Known declare(int type) {
    List<Part> fields = new ArrayList<>();
    if (type > 0) {
      EventType declaration = layout.first().type(type - 1).form(0);
      for (var field : declaration.fields()) {
        Kind kind =
            switch (field.type()) {
              case INT -> Kind.INT;
              case BOOL, NODE -> Kind.CHOICE;
              case UUID -> Kind.UUID;
              case TEXT -> Kind.TEXT;
            };
        fields.add(part(field.name(), kind, field.isOptional()));
      }
    }
    Known known = new Known(List.of((long) type), fields);
    declared[type] = known;
    return known;
  }

  /** A type that was declared later, or has gained fields, gives its own lengths. */
  private @Nullable Known readWithLengths(long type) {
    int words = readCount();
    for (int i = 0; i < words; i++) {
      mark(i);
      skip(Kind.INT);
    }
    mark(words);
    int texts = readCount();
    for (int i = 1; i <= texts; i++) {
      mark(words + i);
      skip(Kind.TEXT);
    }
    mark(words + texts + 1);
    var lengths = new Lengths(type, words, texts);
    if (!withLengths.containsKey(lengths)
        && (words + texts >= Shape.MOST_FIELDS || shapes >= MOST_SHAPES)) {
      return null;
    }
    return admit(withLengths.computeIfAbsent(lengths, this::shapeOf));
  }

  private Known shapeOf(Lengths lengths) {
    List<Part> fields = new ArrayList<>();
    for (int i = 0; i < lengths.words; i++) {
      fields.add(part("#" + i, Kind.INT, false));
    }
    fields.add(part("#", Kind.CHOICE, false));
    for (int i = 0; i < lengths.texts; i++) {
      fields.add(part("#" + i, Kind.TEXT, false));
    }
    return new Known(List.of(lengths.type, (long) lengths.words), fields);
  }

  private Part part(String name, Kind kind, boolean isOptional) {
    int column = columns.computeIfAbsent(name + " " + kind + isOptional, _ -> columns.size());
    return new Part(kind, isOptional, column % Shape.MOST_COLUMNS);
  }

  private void mark(int field) {
    if (field < bounds.length) {
      bounds[field] = in.position() + shift;
    }
  }

  private void skip(Kind kind) {
    if (kind == Kind.UUID) {
      in.skip(2 * Long.BYTES);
    } else if (kind == Kind.TEXT) {
      // A text counts its characters, of which each ends with a byte below 128.
      for (int left = readCount(); left > 0; ) {
        int from = in.position();
        in.skip(left);
        for (int i = from + left - 1; i >= from; i--) {
          left -= ~bytes[i] >>> 31;
        }
      }
    } else {
      long _ = readVarint();
    }
  }

  private int readCount() {
    long count = readVarint();
    if (count < 0 || count > in.remaining()) {
      throw in.bad("the entry ends too soon");
    }
    return (int) count;
  }

  /** Only the shortest form of a number would come back as it was. */
  private long readVarint() {
    int from = in.position();
    long value = in.readVarint();
    if (in.position() - from > 1 && bytes[in.position() - 1] == 0) {
      throw in.bad("a number is padded");
    }
    return value;
  }
}
