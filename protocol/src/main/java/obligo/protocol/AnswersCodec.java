package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;

/**
 * Codes the answers of one direction of a session. Most only say that coverage has moved as far as
 * in the answer before, which takes a few bits.
 *
 * <pre>
 * answer   = coverage, count, gaps, matches
 * coverage = 1: as last time | 0 1: everything | 0 0, step of through, count, (node, lag) of the late
 * gap      = node, from, length
 * </pre>
 */
final class AnswersCodec {
  private final int nodes;
  private final MatchesCodec matches;
  private Coverage coverage = Coverage.NOTHING;

  AnswersCodec(int nodes, KeyCodec keys) {
    this.nodes = nodes;
    matches = new MatchesCodec(nodes, keys);
  }

  void write(MessageWriter out, Answers answers) {
    writeCoverage(out, answers.coverage());
    out.number(answers.gaps().size());
    for (Gap gap : answers.gaps()) {
      out.choice(gap.node(), nodes);
      out.bytes.writeVarint(gap.from());
      EpochCoding.writeEnd(out.bytes, gap.from(), gap.to());
    }
    matches.write(out, answers.matches());
  }

  Answers read(MessageReader in) {
    Coverage covered = readCoverage(in);
    List<Gap> gaps = new ArrayList<>();
    for (long left = in.number(); left > 0; left--) {
      int at = in.choice(nodes);
      long from = in.bytes.readAtMost(FOREVER);
      gaps.add(new Gap(at, from, EpochCoding.readEnd(in.bytes, from)));
    }
    return new Answers(matches.read(in), gaps, covered);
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
}
