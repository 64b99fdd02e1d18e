package obligo.monitor.letters;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Epochs;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.bits.Deltas;
import obligo.monitor.logic.EpochSet;

/**
 * Packs answers. Each end has one for a stream, and both remember the same of earlier letters.
 *
 * <pre>
 * answers = heard, ended, unusual? [closed? forgotten? rate gaps], runs, run*, [digest? [digest]]
 * run     = epoch, slot, amount, sightings, cell bits, (gap between ages, cell)*
 * </pre>
 */
final class AnswerCodec {
  private long heard;
  private long ended = -1;
  private int rateBits = Answers.UNKNOWN_RATE;

  void write(Answers answers, BitWriter out) {
    out.writeSmall(answers.heard() - heard);
    out.writeNear(answers.ended() - ended, 2);
    boolean unusual =
        answers.closed()
            || answers.forgotten()
            || answers.rateBits() != rateBits
            || !answers.gaps().isEmpty();
    out.write(unusual);
    if (unusual) {
      out.write(answers.closed());
      out.write(answers.forgotten());
      out.writeSmall(answers.rateBits() + 1);
      write(answers.gaps(), out);
    }
    remember(answers);
    out.writeSmall(answers.runs().size());
    long epoch = ended;
    for (Answers.Run run : answers.runs()) {
      out.writeSigned(run.epoch() - epoch);
      epoch = run.epoch();
      out.writeSmall(run.slot());
      out.writeSigned(run.amount() - 1);
      out.writeSmall(run.ages().length - 1);
      int cellBits =
          Integer.SIZE - Integer.numberOfLeadingZeros(Arrays.stream(run.cells()).max().orElse(0));
      out.writeSmall(cellBits);
      Deltas deltas = new Deltas(8);
      for (int i = 0; i < run.ages().length; i++) {
        deltas.write(run.ages()[i] - (i == 0 ? 0 : run.ages()[i - 1]), out);
        out.write(run.cells()[i], cellBits);
      }
    }
    if (!answers.runs().isEmpty()) {
      out.write(answers.digest().length > 0);
      out.writeBytes(answers.digest());
    }
  }

  Answers read(BitReader in) {
    long nowHeard = heard + in.readSmall();
    long nowEnded = ended + in.readNear(2);
    in.require(nowEnded <= 2 * Epochs.MAX);
    boolean unusual = in.readBit();
    boolean closed = unusual && in.readBit();
    boolean forgotten = unusual && in.readBit();
    int nowRateBits = unusual ? in.readAtMost(Integer.SIZE) - 1 : rateBits;
    EpochSet gaps = unusual ? readEpochs(in) : EpochSet.NONE;
    List<Answers.Run> runs = new ArrayList<>();
    long epoch = nowEnded;
    for (int left = in.readCount(); left > 0; left--) {
      epoch += in.readSigned();
      in.require(epoch >= 0 && epoch < FOREVER);
      runs.add(readRun(epoch, in));
    }
    byte[] digest = in.readBytes(!runs.isEmpty() && in.readBit() ? Values.DIGEST_BYTES : 0);
    Answers answers =
        new Answers(nowHeard, nowEnded, closed, forgotten, nowRateBits, gaps, runs, digest);
    remember(answers);
    return answers;
  }

  private static Answers.Run readRun(long epoch, BitReader in) {
    int slot = in.readAtMost(Integer.MAX_VALUE);
    long amount = in.readSigned() + 1;
    in.require(amount >= 0 && amount <= Integer.MAX_VALUE);
    long[] ages = new long[in.readCount() + 1];
    int[] cells = new int[ages.length];
    int cellBits = in.readAtMost(Integer.SIZE - 1);
    Deltas deltas = new Deltas(8);
    for (int i = 0; i < ages.length; i++) {
      ages[i] = (i == 0 ? 0 : ages[i - 1]) + deltas.read(in);
      cells[i] = (int) in.read(cellBits);
    }
    return new Answers.Run(epoch, slot, (int) amount, ages, cells);
  }

  private void remember(Answers answers) {
    heard = answers.heard();
    ended = answers.ended();
    rateBits = answers.rateBits();
  }

  private static void write(EpochSet epochs, BitWriter out) {
    out.writeSmall(epochs.runs());
    long previous = 0;
    for (int run = 0; run < epochs.runs(); run++) {
      out.writeSmall(epochs.start(run) - previous);
      previous = epochs.end(run);
      out.writeSmall(previous == FOREVER ? 0 : previous - epochs.start(run));
    }
  }

  private static EpochSet readEpochs(BitReader in) {
    EpochSet.Builder epochs = new EpochSet.Builder();
    long previous = 0;
    for (int left = in.readCount(); left > 0; left--) {
      long start = previous + in.readSmall();
      long length = in.readSmall();
      in.require(start >= previous && start < FOREVER && length < FOREVER - start);
      previous = length == 0 ? FOREVER : start + length;
      epochs.add(start, previous);
    }
    return epochs.build();
  }
}
