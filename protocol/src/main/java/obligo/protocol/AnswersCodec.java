package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;

/**
 * Codes the answers of one direction of a session. Nodes that are late mostly stay so, and as they
 * were, so a coverage names only how its list differs from the last.
 *
 * <pre>
 * answer   = coverage, count, gaps, matches
 * coverage = as last time | everything | on time, step of through
 *          | as late as last time, step of through | late, step of through, count, (gap, step)
 * gap      = node, from, length
 * </pre>
 */
final class AnswersCodec {
  private static final int AS_LAST_TIME = 0;
  private static final int EVERYTHING = 1;
  private static final int ON_TIME = 2;
  private static final int AS_LATE = 3;
  private static final int LATE = 4;

  private final int nodes;
  private final Odds forms = new Odds();
  private final Odds steps = new Odds();
  private final Odds gapCounts = new Odds();
  private final Odds lateNodes = new Odds();
  private final Odds lateSteps = new Odds();
  private final MatchesCodec matches;
  private Coverage coverage = Coverage.NOTHING;
  private List<Coverage.Late> late = List.of();
  private long through = -1;
  private long lateThrough = -1;

  AnswersCodec(int nodes, KeyCodec keys) {
    this.nodes = nodes;
    matches = new MatchesCodec(nodes, keys);
  }

  void write(MessageWriter out, Answers answers) {
    writeCoverage(out, answers.coverage());
    out.number(gapCounts, answers.gaps().size());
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
    for (long left = in.number(gapCounts); left > 0; left--) {
      int at = in.choice(nodes);
      long from = in.bytes.readAtMost(FOREVER);
      gaps.add(new Gap(at, from, EpochCoding.readEnd(in.bytes, from)));
    }
    return new Answers(matches.read(in), gaps, covered);
  }

  void writeCoverage(MessageWriter out, Coverage next) {
    int form = formOf(next);
    out.symbol(forms, form);
    if (form == AS_LAST_TIME || form == EVERYTHING) {
      return;
    }
    coverage = new Coverage(next.through(), List.copyOf(next.late()));
    // An odd step stands for "for ever", which must not become what the next is counted from.
    out.signed(steps, next.through() == FOREVER ? 1 : 2 * (next.through() - through));
    through = next.through() == FOREVER ? through : next.through();
    if (form == LATE) {
      late = coverage.late();
      out.number(late.size() - 1L);
      for (int i = 0; i < late.size(); i++) {
        out.signed(lateNodes, late.get(i).node() - (i == 0 ? 0L : late.get(i - 1).node()));
        out.signed(lateSteps, late.get(i).through() - lateThrough);
        lateThrough = late.get(i).through();
      }
    }
  }

  long through() {
    return through;
  }

  private int formOf(Coverage next) {
    if (next.equals(coverage)) {
      return AS_LAST_TIME;
    } else if (next.late().isEmpty()) {
      return next.through() == FOREVER ? EVERYTHING : ON_TIME;
    }
    return next.late().equals(late) ? AS_LATE : LATE;
  }

  Coverage readCoverage(MessageReader in) {
    int form = (int) in.within(in.symbol(forms), 0, LATE);
    if (form == AS_LAST_TIME || form == EVERYTHING) {
      return form == EVERYTHING ? Coverage.EVERYTHING : coverage;
    }
    long step = in.signed(steps);
    through = step == 1 ? through : in.within(through + step / 2, -1, FOREVER - 1);
    late = form == LATE ? readLate(in) : late;
    coverage = new Coverage(step == 1 ? FOREVER : through, form == ON_TIME ? List.of() : late);
    return coverage;
  }

  private List<Coverage.Late> readLate(MessageReader in) {
    List<Coverage.Late> listed = new ArrayList<>();
    long node = 0;
    for (long left = in.within(in.number(), 0, nodes - 1L); left >= 0; left--) {
      node = in.within(node + in.signed(lateNodes), 0, nodes - 1L);
      lateThrough = in.within(lateThrough + in.signed(lateSteps), -1, FOREVER);
      listed.add(new Coverage.Late((int) node, lateThrough));
    }
    return List.copyOf(listed);
  }
}
