package obligo.storage.partition;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.UnreadableData;
import obligo.formats.VerdictBlock;

/**
 * Proves that this replica makes of the log what its leaders made of it. Records are decoded again
 * by each replica and at each restart, and one that fails must not stop the log. But a build that
 * failed on a record which had once been read would then give other verdicts at the same cursors.
 *
 * <p>So every replica keeps a running checksum of the verdicts that it lets through and of what it
 * rejects, and the leader puts its own into each later command. A record that the leader rejected
 * too leaves them equal. Any difference stops the replica.
 */
final class OutputChecksum {
  /** The checksum after the entry at this index, which is the last that changed it. */
  record Mark(long index, long checksum) {
    static final Mark START = new Mark(0, 0);

    static Mark read(ByteReader in) {
      return new Mark(in.readVarint(), in.readVarint());
    }

    void write(ByteWriter out) {
      out.writeVarint(index);
      out.writeVarint(checksum);
    }
  }

  /** From the last that a leader has confirmed. */
  private final Deque<Mark> marks = new ArrayDeque<>();

  private final CRC32C ofEntry = new CRC32C();
  private boolean entryHasVerdicts;

  OutputChecksum(Mark start) {
    marks.add(start);
  }

  synchronized Mark latest() {
    return marks.getLast();
  }

  synchronized void add(VerdictBlock block) {
    ofEntry.update(block.bytes());
    entryHasVerdicts = true;
  }

  /** The entry at this index has added all its blocks, and rejected so many things. */
  synchronized void endEntry(long index, int rejected) {
    if (entryHasVerdicts || rejected > 0) {
      ofEntry.update(ByteBuffer.allocate(12).putLong(latest().checksum()).putInt(rejected).flip());
      marks.add(new Mark(index, ofEntry.getValue()));
      ofEntry.reset();
      entryHasVerdicts = false;
    }
  }

  /** Throws {@link UnreadableData} unless this replica came to the same as that leader. */
  synchronized void verify(Mark leaders) {
    // One from before the snapshot cannot be checked. The next covers it, since they are chained.
    if (leaders.index() < marks.getFirst().index()) {
      return;
    }
    if (!marks.contains(leaders)) {
      throw new UnreadableData(
          "this build makes other verdicts of the entries up to "
              + leaders.index()
              + " than the leader that logged them");
    }
    marks.removeIf(mark -> mark.index() < leaders.index());
  }
}
