package obligo.protocol;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.Lasting.Tag;

/**
 * Codes the tags of lasting obligations, each against the one before.
 *
 * <pre>
 * tags = count (head [step-of-epoch] [rule slot] [length])...
 * head = step-of-entry flags       after a new epoch, the entry counts from 0
 * </pre>
 *
 * <p>The length is of a run of further tags, each of which has the next entry.
 */
final class TagsCodec {
  private static final int NEW_EPOCH = 1;
  private static final int NEW_RULE_OR_SLOT = 2;
  private static final int HAS_A_RUN = 4;
  private static final int FLAG_BITS = 3;

  /** So a few bytes cannot stand for millions of tags. */
  private static final int LONGEST_RUN = 127;

  private static final Tag START = new Tag(InstanceId.firstOf(0), 0);

  private TagsCodec() {}

  static void write(ByteWriter out, List<Tag> tags) {
    out.writeVarint(tags.size());
    for (int at = 0; at < tags.size(); at++) {
      Tag last = at == 0 ? START : tags.get(at - 1);
      Tag tag = tags.get(at);
      int run = 0;
      for (;
          run < LONGEST_RUN && at + 1 < tags.size() && follows(tags.get(at + 1), tags.get(at));
          at++) {
        run++;
      }
      write(out, last, tag, run);
    }
  }

  private static void write(ByteWriter out, Tag last, Tag tag, int run) {
    long epochs = tag.instance().epoch() - last.instance().epoch();
    long entries = (long) tag.instance().entry() - (epochs == 0 ? last.instance().entry() : 0);
    boolean isOther = tag.instance().rule() != last.instance().rule() || tag.slot() != last.slot();
    int flags =
        (epochs != 0 ? NEW_EPOCH : 0)
            | (isOther ? NEW_RULE_OR_SLOT : 0)
            | (run > 0 ? HAS_A_RUN : 0);
    out.writeZigzag(entries << FLAG_BITS | flags);
    if (epochs != 0) {
      out.writeZigzag(epochs);
    }
    if (isOther) {
      out.writeVarint(tag.instance().rule());
      out.writeVarint(tag.slot());
    }
    if (run > 0) {
      out.writeVarint(run);
    }
  }

  static List<Tag> read(ByteReader in) {
    List<Tag> tags = new ArrayList<>();
    for (int count = in.readInt(); tags.size() < count; ) {
      long head = in.readZigzag();
      tags.add(read(in, tags.isEmpty() ? START : tags.getLast(), head));
      int most = Math.min(LONGEST_RUN, count - tags.size());
      for (int left = (head & HAS_A_RUN) == 0 ? 0 : in.readBelow(most + 1); left > 0; left--) {
        tags.add(read(in, tags.getLast(), 1 << FLAG_BITS));
      }
    }
    return tags;
  }

  private static Tag read(ByteReader in, Tag last, long head) {
    InstanceId before = last.instance();
    boolean isNewEpoch = (head & NEW_EPOCH) != 0;
    long epoch = isNewEpoch ? EpochCoding.readNear(in, before.epoch()) : before.epoch();
    long entry = (head >> FLAG_BITS) + (isNewEpoch ? 0 : before.entry());
    if (entry < 0 || entry > Integer.MAX_VALUE) {
      throw in.bad("a tag names no entry");
    }
    return (head & NEW_RULE_OR_SLOT) != 0
        ? new Tag(new InstanceId(epoch, (int) entry, in.readInt()), in.readInt())
        : new Tag(new InstanceId(epoch, (int) entry, before.rule()), last.slot());
  }

  private static boolean follows(Tag tag, Tag last) {
    InstanceId before = last.instance();
    return tag.equals(
        new Tag(new InstanceId(before.epoch(), before.entry() + 1, before.rule()), last.slot()));
  }
}
