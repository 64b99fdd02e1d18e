package obligo.storage.journal;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.model.Batch;

/**
 * A command that has been read back from the log. It may hold hundreds of epochs, and its events
 * take several times its bytes, so only those that were last asked for stay decoded. A batch is
 * found by decoding the one before, so a reader that goes forward decodes each once.
 */
final class StoredBatches {
  private record Place(long epoch, long through, boolean endsItsEpoch, int offset) {}

  private final byte[] command;
  private final int version;
  private final BatchBytes codec;

  /** Of the batches before {@link #unseen}. */
  private final List<Place> places = new ArrayList<>();

  private final ByteReader unseen;
  private int firstDecoded;
  private List<Batch> decoded = List.of();

  StoredBatches(byte[] command, BatchBytes codec) {
    this.command = command;
    this.version = JournalCommand.versionOf(command);
    this.codec = codec;
    unseen = JournalCommand.atBatches(command);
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
    boolean isDecoded = from == firstDecoded && to - from == decoded.size();
    var found =
        new ArrayList<>(
            isDecoded ? decoded : places.subList(from, to).stream().map(this::decode).toList());
    while (unseen.hasMore() && !hasSeenAllOf(epoch)) {
      int offset = unseen.position();
      Batch batch = codec.readFromJournal(version, unseen);
      places.add(new Place(batch.epoch(), batch.through(), batch.end() != Batch.End.MORE, offset));
      if (batch.through() < epoch) {
        from++;
      } else if (batch.epoch() <= epoch) {
        found.add(batch);
      }
    }
    firstDecoded = from;
    decoded = List.copyOf(found);
    return decoded;
  }

  private boolean hasSeenAllOf(long epoch) {
    return !places.isEmpty()
        && places.getLast().through() > (places.getLast().endsItsEpoch() ? epoch - 1 : epoch);
  }

  private Batch decode(Place place) {
    return codec.readFromJournal(
        version, new ByteReader(command, place.offset(), command.length - place.offset()));
  }
}
