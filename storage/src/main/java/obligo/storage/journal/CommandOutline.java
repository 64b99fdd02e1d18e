package obligo.storage.journal;

import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.model.Schema;
import obligo.storage.copies.EventLayout;
import obligo.storage.copies.EventLayout.Run;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link JournalCommand} has events: in its batches, or in the parts of a source's post.
 *
 * <pre>
 * post = count (epoch events bytes instances length writer isGap flags count passedOver* (time event)*)*
 * </pre>
 */
final class CommandOutline implements EventLayout.Outline {
  private static final Run NO_EVENTS = new Run(0, 0, false);
  private static final int NUMBERS_BEFORE_CONTENT = 4;
  private static final int NUMBERS_BEFORE_PASSED_OVER = 3;

  private enum Place {
    HEAD,
    BATCHES,
    PARTS
  }

  private Place place = Place.HEAD;
  private long partsLeft;

  static EventLayout layout(Schema first) {
    return new EventLayout(first, CommandOutline::new);
  }

  @Override
  public @Nullable Run next(ByteReader in) {
    return switch (place) {
      case HEAD -> readHead(in);
      case BATCHES -> new Run(BatchBytes.skipToStoredEvents(in), Long.MAX_VALUE, false);
      case PARTS -> partsLeft > 0 ? readPart(in) : null;
    };
  }

  private @Nullable Run readHead(ByteReader in) {
    JournalCommand.Kind kind = JournalCommand.readKind(in);
    if (kind == JournalCommand.Kind.POST) {
      var _ = JournalCommand.readExtent(in);
      skipNumbers(in, 1);
      partsLeft = in.readVarint();
      place = Place.PARTS;
    } else if (JournalCommand.readHead(kind, in).isPresent()) {
      place = Place.BATCHES;
    } else {
      return null;
    }
    return NO_EVENTS;
  }

  private Run readPart(ByteReader in) {
    skipNumbers(in, NUMBERS_BEFORE_CONTENT);
    long end = in.readVarint() + in.position();
    skipNumbers(in, NUMBERS_BEFORE_PASSED_OVER);
    skipNumbers(in, in.readCount());
    partsLeft--;
    return new Run(Long.MAX_VALUE, end - in.position(), true);
  }

  private static void skipNumbers(ByteReader in, int count) {
    for (int i = 0; i < count; i++) {
      in.readVarint();
    }
  }
}
