package obligo.storage.journal;

import java.util.List;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Schema;
import obligo.storage.copies.Packer;
import obligo.storage.disk.Pieces;

/** Weighs one node's batches as its journal would pack them for a follower. For one thread. */
public final class CopySize {
  private final BatchBytes codec;
  private final Packer packer;

  public CopySize(Schema first) {
    codec = BatchBytes.stored(first);
    packer = new Packer(CommandOutline.layout(first));
  }

  /** The bytes of the next request's entries, without the headers of their call. */
  public long of(List<Batch> batches) {
    return Pieces.cut(JournalCommand.batches(0, batches, codec)).stream()
        .mapToLong(piece -> packer.pack(piece.toByteArray()).length)
        .sum();
  }
}
