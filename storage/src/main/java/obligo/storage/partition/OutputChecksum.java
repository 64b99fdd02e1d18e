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
 *
 * <p>A verdict is <b>confirmed</b> once such a command is committed. Only then may it be served,
 * since until then the loss of one disk would leave the next build free to make another of the same
 * entry.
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

  /** A mark, and the number of verdicts that it covers. */
  private record Reached(Mark mark, long end) {}

  /** From the last that a leader has confirmed. */
  private final Deque<Reached> marks = new ArrayDeque<>();

  private final CRC32C ofEntry = new CRC32C();
  private boolean entryHasVerdicts;

  OutputChecksum() {
    marks.add(new Reached(Mark.START, 0));
  }

  OutputChecksum(ByteReader saved) {
    for (int left = saved.readCount(); left > 0; left--) {
      marks.add(new Reached(Mark.read(saved), saved.readVarint()));
    }
  }

  synchronized void write(ByteWriter out) {
    out.writeVarint(marks.size());
    for (Reached reached : marks) {
      reached.mark.write(out);
      out.writeVarint(reached.end);
    }
  }

  synchronized Mark latest() {
    return marks.getLast().mark;
  }

  /** The last that a committed command has carried. */
  synchronized Mark confirmed() {
    return marks.getFirst().mark;
  }

  /** The number after the last verdict that is confirmed. */
  synchronized long confirmedEnd() {
    return marks.getFirst().end;
  }

  synchronized void add(VerdictBlock block) {
    ofEntry.update(block.bytes());
    entryHasVerdicts = true;
  }

  /** The entry at this index has added its blocks up to that end, and rejected so many things. */
  synchronized void endEntry(long index, long end, int rejected) {
    if (entryHasVerdicts || rejected > 0) {
      ofEntry.update(ByteBuffer.allocate(12).putLong(latest().checksum()).putInt(rejected).flip());
      marks.add(new Reached(new Mark(index, ofEntry.getValue()), end));
      ofEntry.reset();
      entryHasVerdicts = false;
    }
  }

  /** Throws {@link UnreadableData} unless this replica came to the same as that leader. */
  synchronized void verify(Mark leaders) {
    // An earlier one than is confirmed already says nothing new, since they are chained.
    if (leaders.index() < confirmed().index()) {
      return;
    }
    if (marks.stream().noneMatch(reached -> reached.mark.equals(leaders))) {
      throw new UnreadableData(
          "this build makes other verdicts of the entries up to "
              + leaders.index()
              + " than the leader that logged them");
    }
    marks.removeIf(reached -> reached.mark.index() < leaders.index());
  }
}
