package obligo.monitor.letters;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import obligo.model.Epochs;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.bits.Deltas;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.settler.Watch.Decline;

/**
 * Packs answers. Each end has one for a stream, and both remember the same of earlier letters.
 *
 * <pre>
 * answers = heard, ended, unusual? [closed? forgotten? rate gaps declined*], runs, run*, [digest? [digest]]
 * run     = epoch, slot, amount, sightings, cell bits, ranked?, (gap between ranks or ages, cell)*
 * </pre>
 */
final class AnswerCodec {
  private static final int USUAL_STEP = 2;

  private final Sighted sighted = new Sighted();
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
            || !answers.gaps().isEmpty()
            || !answers.declined().isEmpty();
    out.write(unusual);
    if (unusual) {
      out.write(answers.closed());
      out.write(answers.forgotten());
      out.writeSmall(answers.rateBits() + 1);
      write(answers.gaps(), out);
      writeDeclined(answers.declined(), out);
    }
    remember(answers);
    sighted.begin(answers.serials());
    out.writeSmall(answers.runs().size());
    long epoch = ended;
    for (Answers.Run run : answers.runs()) {
      out.writeSigned(run.epoch() - epoch);
      epoch = run.epoch();
      write(run, out);
    }
    if (!answers.runs().isEmpty()) {
      out.write(answers.digest().length > 0);
      out.writeBytes(answers.digest());
    }
  }

  /** Asks once how many obligations the letters that the settler has heard had. */
  Answers read(LongUnaryOperator serialsIn, BitReader in) {
    long nowHeard = heard + in.readSmall();
    long serials = serialsIn.applyAsLong(nowHeard);
    sighted.begin(serials);
    long nowEnded = ended + in.readNear(2);
    in.require(nowEnded <= 2 * Epochs.MAX);
    boolean unusual = in.readBit();
    boolean closed = unusual && in.readBit();
    boolean forgotten = unusual && in.readBit();
    int nowRateBits = unusual ? in.readAtMost(Integer.SIZE) - 1 : rateBits;
    EpochSet gaps = unusual ? readEpochs(in) : EpochSet.NONE;
    List<Answers.Declined> declined = unusual ? readDeclined(serials, nowEnded, in) : List.of();
    List<Answers.Run> runs = new ArrayList<>();
    long epoch = nowEnded;
    for (int left = in.readCount(); left > 0; left--) {
      epoch += in.readSigned();
      in.require(epoch >= 0 && epoch < FOREVER);
      runs.add(readRun(epoch, serials, in));
    }
    byte[] digest = in.readBytes(!runs.isEmpty() && in.readBit() ? Values.DIGEST_BYTES : 0);
    Answers answers =
        new Answers(
            nowHeard,
            serials,
            nowEnded,
            closed,
            forgotten,
            nowRateBits,
            gaps,
            declined,
            runs,
            digest);
    remember(answers);
    return answers;
  }

  private void write(Answers.Run run, BitWriter out) {
    out.writeSmall(run.slot());
    out.writeSigned(run.amount() - 1);
    out.writeSmall(run.ages().length - 1);
    int cellBits =
        Integer.SIZE - Integer.numberOfLeadingZeros(Arrays.stream(run.cells()).max().orElse(0));
    out.writeSmall(cellBits);
    long[] ranks = sighted.ranksOf(run.ages());
    out.write(ranks != null);
    long[] places = ranks != null ? ranks : run.ages();
    Deltas steps = new Deltas(USUAL_STEP);
    long least = 0;
    for (int i = 0; i < places.length; i++) {
      steps.write(places[i] - least, out);
      least = places[i] + (ranks != null ? 1 : 0);
      out.write(run.cells()[i], cellBits);
    }
    sighted.add(run.ages());
  }

  private Answers.Run readRun(long epoch, long serials, BitReader in) {
    int slot = in.readAtMost(Integer.MAX_VALUE);
    long amount = in.readSigned() + 1;
    in.require(amount >= 0 && amount <= Integer.MAX_VALUE);
    long[] places = new long[in.readCount() + 1];
    int[] cells = new int[places.length];
    int cellBits = in.readAtMost(Integer.SIZE - 1);
    boolean ranked = in.readBit();
    Deltas steps = new Deltas(USUAL_STEP);
    long least = 0;
    for (int i = 0; i < places.length; i++) {
      long step = steps.read(in);
      in.require(step < serials - least);
      places[i] = least + step;
      least = places[i] + (ranked ? 1 : 0);
      cells[i] = (int) in.read(cellBits);
    }
    long[] ages = ranked ? sighted.agesOf(places) : places;
    sighted.add(ages);
    return new Answers.Run(epoch, slot, (int) amount, ages, cells);
  }

  private static void writeDeclined(List<Answers.Declined> all, BitWriter out) {
    out.writeSmall(all.size());
    long serial = 0;
    long through = 0;
    for (Answers.Declined declined : all) {
      out.writeSigned(declined.serial() - serial);
      out.writeSigned(declined.through() - through);
      out.write(declined.why() == Decline.TOO_COSTLY);
      serial = declined.serial();
      through = declined.through();
    }
  }

  private static List<Answers.Declined> readDeclined(long serials, long ended, BitReader in) {
    List<Answers.Declined> all = new ArrayList<>();
    long serial = 0;
    long through = 0;
    for (int left = in.readCount(); left > 0; left--) {
      serial += in.readSigned();
      through += in.readSigned();
      in.require(serial >= 0 && serial < serials && through >= -1 && through <= ended);
      all.add(
          new Answers.Declined(
              serial, through, in.readBit() ? Decline.TOO_COSTLY : Decline.NO_ROOM));
    }
    return all;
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
