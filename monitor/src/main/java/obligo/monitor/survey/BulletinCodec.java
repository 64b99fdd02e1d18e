package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import obligo.model.Epochs;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Sightings;

/**
 * Codes one direction of a channel. A bulletin is an instalment for each node. Neighbours that have
 * come equally far with nothing to report make one run, so a partition takes a few bytes.
 *
 * <pre>
 * bulletin = run*                                      until every node has had its turn
 * run      = ended - that of the last run, closed?, quiet? (more nodes | gaps entries), last?
 * entry    = epoch - that of the last entry, probe + 1, of a state?, amount
 * form     = version, (from - the last from)*, (probe - the last probe)*
 * </pre>
 */
final class BulletinCodec {
  private static final int MOST_NODES = 1 << 20;

  private long ended;

  void write(List<Instalment> bulletin, BitWriter out) {
    for (int from = 0, to = 1; from < bulletin.size(); from = to++) {
      Instalment instalment = bulletin.get(from);
      out.writeSigned(instalment.ended() - ended - 1);
      ended = instalment.ended();
      out.write(instalment.closed());
      out.write(instalment.isQuiet());
      if (instalment.isQuiet()) {
        while (to < bulletin.size() && bulletin.get(to).equals(instalment)) {
          to++;
        }
        out.writeSmall(to - from - 1);
      } else {
        writeGaps(instalment.gaps(), out);
        writeEntries(instalment.entries(), out);
      }
      out.write(to == bulletin.size());
    }
  }

  List<Instalment> read(BitReader in) {
    List<Instalment> bulletin = new ArrayList<>();
    do {
      long step = in.readSigned();
      in.require(ended + step >= -2 && ended + step < 2 * Epochs.MAX);
      ended += step + 1;
      boolean closed = in.readBit();
      if (in.readBit()) {
        int nodes = in.readAtMost(MOST_NODES - bulletin.size()) + 1;
        bulletin.addAll(Collections.nCopies(nodes, Instalment.quiet(ended, closed)));
      } else {
        bulletin.add(new Instalment(ended, closed, readGaps(in), readEntries(in)));
      }
    } while (!in.readBit());
    return bulletin;
  }

  static void write(OrderForm form, BitWriter out) {
    out.writeSmall(form.version() - 1);
    out.writeSmall(form.from().length);
    long previous = 0;
    for (long from : form.from()) {
      out.writeSigned(from - previous);
      previous = from;
    }
    out.writeSmall(form.probes().length);
    previous = 0;
    for (int probe : form.probes()) {
      out.writeSigned(probe - previous);
      previous = probe;
    }
  }

  static OrderForm readForm(BitReader in) {
    int version = in.readAtMost(Integer.MAX_VALUE - 1) + 1;
    long[] from = readSums(FOREVER, in);
    long[] probes = readSums(Integer.MAX_VALUE, in);
    return new OrderForm(version, from, Arrays.stream(probes).mapToInt(Math::toIntExact).toArray());
  }

  private static long[] readSums(long most, BitReader in) {
    long[] sums = new long[in.readCount()];
    for (int i = 0; i < sums.length; i++) {
      sums[i] = (i == 0 ? 0 : sums[i - 1]) + in.readSigned();
      in.require(sums[i] >= 0 && sums[i] <= most);
    }
    return sums;
  }

  private static void writeGaps(EpochSet gaps, BitWriter out) {
    out.writeSmall(2L * gaps.runs());
    for (int run = 0; run < gaps.runs(); run++) {
      out.writeSigned(gaps.start(run) - (run == 0 ? 0 : gaps.end(run - 1)));
      out.writeSigned(gaps.end(run) - gaps.start(run));
    }
  }

  private static EpochSet readGaps(BitReader in) {
    long[] bounds = readSums(FOREVER, in);
    EpochSet.Builder gaps = new EpochSet.Builder();
    for (int i = 0; i + 1 < bounds.length; i += 2) {
      in.require(i == 0 || bounds[i] >= bounds[i - 2]);
      gaps.add(bounds[i], bounds[i + 1]);
    }
    return gaps.build();
  }

  private void writeEntries(List<DiaryEntry> entries, BitWriter out) {
    out.writeSmall(entries.size());
    long epoch = ended;
    for (DiaryEntry entry : entries) {
      out.writeSigned(entry.epoch() - epoch);
      epoch = entry.epoch();
      out.writeNear(entry.probe() + 1L, 6);
      out.write(entry.ofState());
      out.writeSmall(entry.amount());
    }
  }

  private List<DiaryEntry> readEntries(BitReader in) {
    List<DiaryEntry> entries = new ArrayList<>();
    long epoch = ended;
    for (int left = in.readCount(); left > 0; left--) {
      long step = in.readSigned();
      epoch += step;
      long probe = in.readNear(6) - 1;
      boolean ofState = in.readBit();
      in.require(epoch >= 0 && epoch < FOREVER && (step >= 0 || entries.isEmpty()));
      in.require(probe < Integer.MAX_VALUE && (ofState || probe != DiaryEntry.EVERY_STATE));
      int amount = in.readAtMost(ofState ? Sightings.UNKNOWN : Integer.MAX_VALUE);
      entries.add(new DiaryEntry(epoch, (int) probe, ofState, amount));
    }
    return entries;
  }
}
