package obligo.protocol;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.planner.Values;

/**
 * Codes one answer.
 *
 * <pre>
 * answer = through, count, (node, through) of the late, count, (node, from, length) of gaps,
 *          count * 2 + is feed, matches or else: node, fed rows
 * match  = obligation * 2 + has report, node + 1, step of epoch, value [, report]
 * fed    = key (12 bytes), value * 4 + has step * 2 + has report [, step of epoch] [, report]
 * </pre>
 */
final class AnswersCodec {
  private AnswersCodec() {}

  static void write(ByteWriter out, Answers answers) {
    EpochCoding.write(out, answers.coverage().through());
    out.writeVarint(answers.coverage().late().size());
    for (Coverage.Late late : answers.coverage().late()) {
      out.writeVarint(late.node());
      EpochCoding.write(out, late.through());
    }
    out.writeVarint(answers.gaps().size());
    for (Gap gap : answers.gaps()) {
      out.writeVarint(gap.node());
      out.writeVarint(gap.from());
      EpochCoding.writeEnd(out, gap.from(), gap.to());
    }
    Matches matches = answers.matches();
    out.writeVarint(2L * matches.size() + (matches.hasKeys() ? 1 : 0));
    if (matches.hasKeys()) {
      writeFed(out, matches);
      return;
    }
    for (int row = 0; row < matches.size(); row++) {
      boolean hasReport = !matches.report(row).equals(Values.NONE);
      out.writeVarint(2L * matches.obligation(row) + (hasReport ? 1 : 0));
      out.writeVarint(matches.node(row) + 1L);
      out.writeZigzag(matches.epoch(row) - (row == 0 ? 0 : matches.epoch(row - 1)));
      out.writeVarint(matches.value(row));
      if (hasReport) {
        matches.report(row).write(out);
      }
    }
  }

  static Answers read(ByteReader in, int nodes) {
    long through = EpochCoding.read(in);
    List<Coverage.Late> late = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      late.add(new Coverage.Late(in.readBelow(nodes), EpochCoding.read(in)));
    }
    List<Gap> gaps = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      int node = in.readBelow(nodes);
      long from = in.readAtMost(Epochs.FOREVER);
      gaps.add(new Gap(node, from, EpochCoding.readEnd(in, from)));
    }
    int count = in.readBelow(Integer.MAX_VALUE);
    Matches matches =
        count % 2 == 0 ? readMatches(in, count / 2, nodes) : readFed(in, count / 2, nodes);
    return new Answers(matches, gaps, new Coverage(through, late));
  }

  private static Matches readMatches(ByteReader in, int count, int nodes) {
    var matches = new Matches();
    long epoch = 0;
    for (int left = count; left > 0; left--) {
      int head = in.readBelow(Integer.MAX_VALUE);
      int node = in.readBelow(nodes + 1) - 1;
      epoch = EpochCoding.readNear(in, epoch);
      long value = in.readAtMost(Epochs.FOREVER);
      matches.add(head / 2, node, epoch, value, head % 2 == 0 ? Values.NONE : Values.read(in));
    }
    return matches;
  }

  private static void writeFed(ByteWriter out, Matches fed) {
    out.writeVarint(fed.node(0));
    for (int row = 0; row < fed.size(); row++) {
      long step = fed.epoch(row) - (row == 0 ? 0 : fed.epoch(row - 1));
      boolean hasReport = !fed.report(row).equals(Values.NONE);
      out.writeLong(fed.keyHigh(row));
      KeyCoding.writeLow(out, fed.keyLow(row));
      out.writeVarint(4 * fed.value(row) + (step != 0 ? 2 : 0) + (hasReport ? 1 : 0));
      if (step != 0) {
        out.writeZigzag(step);
      }
      if (hasReport) {
        fed.report(row).write(out);
      }
    }
  }

  private static Matches readFed(ByteReader in, int count, int nodes) {
    var fed = new Matches();
    int node = in.readBelow(nodes);
    long epoch = 0;
    for (int left = count; left > 0; left--) {
      long high = in.readLong();
      int low = KeyCoding.readLow(in);
      int head = in.readBelow(Integer.MAX_VALUE);
      epoch = (head & 2) == 0 ? epoch : EpochCoding.readNear(in, epoch);
      fed.addFed(high, low, node, epoch, head / 4, head % 2 == 0 ? Values.NONE : Values.read(in));
    }
    return fed;
  }
}
