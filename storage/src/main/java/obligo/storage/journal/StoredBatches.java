package obligo.storage.journal;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.model.Batch;

/**
 * A command that has been read back from the log. It may hold hundreds of epochs, and its events
 * take several times its bytes, so only those that were last asked for stay decoded.
 */
final class StoredBatches {
  private record Place(long epoch, long through, int offset) {}

  private final byte[] command;
  private final int version;
  private final BatchBytes codec;
  private final List<Place> places = new ArrayList<>();
  private int firstDecoded;
  private List<Batch> decoded = new ArrayList<>();

  /** Keeps the batches of that epoch, which is about to be asked for. */
  StoredBatches(byte[] command, BatchBytes codec, long epoch) {
    this.command = command;
    this.version = JournalCommand.versionOf(command);
    this.codec = codec;
    for (ByteReader in = JournalCommand.atBatches(command); in.hasMore(); ) {
      int offset = in.position();
      Batch batch = codec.readFromJournal(version, in);
      places.add(new Place(batch.epoch(), batch.through(), offset));
      if (batch.through() < epoch) {
        firstDecoded++;
      } else if (batch.epoch() <= epoch) {
        decoded.add(batch);
      }
    }
  }

  int bytes() {
    return command.length;
  }

  /** See {@link Batches#of}. */
  synchronized List<Batch> of(long epoch) {
    int from = Batches.firstReaching(epoch, places, Place::through);
    int to = from;
    while (to < places.size() && places.get(to).epoch() <= epoch) {
      to++;
    }
    if (from != firstDecoded || to - from != decoded.size()) {
      firstDecoded = from;
      decoded = places.subList(from, to).stream().map(this::decode).toList();
    }
    return decoded;
  }

  private Batch decode(Place place) {
    return codec.readFromJournal(
        version, new ByteReader(command, place.offset(), command.length - place.offset()));
  }
}
