package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import obligo.logic.Facts;

/**
 * Codes the answers of one direction of a session. Most only say that coverage has moved as far as
 * in the answer before, which takes a few bits.
 *
 * <pre>
 * answer   = coverage, count, gaps, count, [is feed, matches]
 * coverage = 1: as last time | 0 1: everything | 0 0, step of through, count, (node, lag) of the late
 * gap      = node, from, length
 * match    = step of the obligation, or a fed key (12 bytes); 1 or else 0 and another node;
 *            step of the epoch; value xor 1; report
 * </pre>
 */
final class AnswersCodec {
  private final int nodes;
  private final ValuesCodec reports = new ValuesCodec();
  private Coverage coverage = Coverage.NOTHING;
  private int node = Facts.ANY_NODE;
  private long epoch;

  AnswersCodec(int nodes) {
    this.nodes = nodes;
  }

  void write(MessageWriter out, Answers answers) {
    writeCoverage(out, answers.coverage());
    out.number(answers.gaps().size());
    for (Gap gap : answers.gaps()) {
      out.choice(gap.node(), nodes);
      out.bytes.writeVarint(gap.from());
      EpochCoding.writeEnd(out.bytes, gap.from(), gap.to());
    }
    writeMatches(out, answers.matches());
  }

  Answers read(MessageReader in) {
    Coverage covered = readCoverage(in);
    List<Gap> gaps = new ArrayList<>();
    for (long left = in.number(); left > 0; left--) {
      int at = in.choice(nodes);
      long from = in.bytes.readAtMost(FOREVER);
      gaps.add(new Gap(at, from, EpochCoding.readEnd(in.bytes, from)));
    }
    return new Answers(readMatches(in), gaps, covered);
  }

  private void writeCoverage(MessageWriter out, Coverage next) {
    if (out.flag(next.equals(coverage)) || out.flag(next.equals(Coverage.EVERYTHING))) {
      return;
    }
    out.signed(next.through() - coverage.through());
    out.number(next.late().size());
    for (Coverage.Late late : next.late()) {
      out.choice(late.node(), nodes);
      out.signed(next.through() - late.through());
    }
    coverage = new Coverage(next.through(), List.copyOf(next.late()));
  }

  private Coverage readCoverage(MessageReader in) {
    if (in.flag()) {
      return coverage;
    }
    if (in.flag()) {
      return Coverage.EVERYTHING;
    }
    long through = in.within(coverage.through() + in.signed(), -1, FOREVER);
    List<Coverage.Late> late = new ArrayList<>();
    for (long left = in.within(in.number(), 0, nodes); left > 0; left--) {
      late.add(new Coverage.Late(in.choice(nodes), in.within(through - in.signed(), -1, FOREVER)));
    }
    coverage = new Coverage(through, List.copyOf(late));
    return coverage;
  }

  private void writeMatches(MessageWriter out, Matches matches) {
    out.number(matches.size());
    boolean isFeed = matches.size() > 0 && out.flag(matches.hasKeys());
    for (int row = 0; row < matches.size(); row++) {
      if (isFeed) {
        out.bytes.writeLong(matches.keyHigh(row));
        KeyCoding.writeLow(out.bytes, matches.keyLow(row));
      } else {
        out.signed(matches.obligation(row) - (row == 0 ? 0 : matches.obligation(row - 1) + 1L));
      }
      if (!out.flag(matches.node(row) == node)) {
        node = matches.node(row);
        out.choice(node + 1, nodes + 1);
      }
      out.signed(matches.epoch(row) - epoch);
      epoch = matches.epoch(row);
      out.number(matches.value(row) ^ 1);
      reports.write(out, matches.report(row));
    }
  }

  private Matches readMatches(MessageReader in) {
    var matches = new Matches();
    long left = in.number();
    boolean isFeed = left > 0 && in.flag();
    for (int obligation = -1; left > 0; left--) {
      long high = isFeed ? in.bytes.readLong() : 0;
      int low = isFeed ? KeyCoding.readLow(in.bytes) : 0;
      obligation =
          isFeed ? 0 : (int) in.within(obligation + 1L + in.signed(), 0, Integer.MAX_VALUE);
      node = in.flag() ? node : in.choice(nodes + 1) - 1;
      epoch = in.within(epoch + in.signed(), 0, FOREVER - 1);
      long value = in.within(in.number() ^ 1, 0, FOREVER);
      if (isFeed) {
        matches.addFed(high, low, (int) in.within(node, 0, nodes), epoch, value, reports.read(in));
      } else {
        matches.add(obligation, node, epoch, value, reports.read(in));
      }
    }
    return matches;
  }
}
