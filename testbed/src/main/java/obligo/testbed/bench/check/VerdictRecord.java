package obligo.testbed.bench.check;

import com.github.luben.zstd.Zstd;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.testbed.oracle.Digest;
import obligo.testbed.oracle.Instance;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber keeps of its verdicts, so that they can be checked later, where the whole trace
 * is: the digest of them all, and the arrival time of every broken one and of one met in 128.
 */
public final class VerdictRecord {
  /** The verdict's hash chooses, so a sample does not depend on when or where it was taken. */
  private static final int ONE_MET_IN = 128;

  private static final int ZSTD_LEVEL = 15;
  private static final int RULE = 0;
  private static final int NODE = 1;
  private static final int EPOCH = 2;
  private static final int INDEX = 3;
  private static final int VERDICT = 4;
  private static final int TIME = 5;

  /** A sampled verdict, and when it came: in milliseconds since epoch 0 began. */
  record Arrival(Instance instance, Verdict verdict, long atMs) {}

  private final Digest digest;
  private final List<LongArrayList> columns =
      Stream.generate(LongArrayList::new).limit(TIME + 1).toList();
  private long steadyInstances;

  public VerdictRecord(RuleSet rules) {
    this(new Digest(rules.rules().size()));
  }

  private VerdictRecord(Digest digest) {
    this.digest = digest;
  }

  /** A sink that adds to this record. Threads may share it. */
  public VerdictSink sink(RuleSet rules, int warmupEpochs, LongSupplier millisSinceStart) {
    var hasher = new Digest.Hasher(rules);
    return (int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence _) -> {
      long hash = hasher.hash(rule, node, epoch, index, verdict);
      synchronized (this) {
        digest.add(rule, verdict, hash);
        steadyInstances += epoch >= warmupEpochs ? 1 : 0;
        if (verdict == Verdict.BROKEN || (verdict == Verdict.MET && hash % ONE_MET_IN == 0)) {
          long[] row = {rule, node, epoch, index, verdict.ordinal(), millisSinceStart.getAsLong()};
          IntStream.rangeClosed(0, TIME).forEach(column -> columns.get(column).add(row[column]));
        }
      }
    };
  }

  /** The counts so far, as though all were right. */
  public synchronized Findings counts() {
    return new Findings(
        digest.instances(),
        steadyInstances,
        digest.count(Verdict.MET),
        digest.count(Verdict.BROKEN),
        digest.count(Verdict.UNDECIDED),
        0,
        0,
        0,
        0,
        0,
        List.of());
  }

  Digest digest() {
    return digest;
  }

  Stream<Arrival> arrivals() {
    return IntStream.range(0, columns.getFirst().size())
        .mapToObj(
            row ->
                new Arrival(
                    new Instance(
                        (int) cell(RULE, row),
                        (int) cell(NODE, row),
                        cell(EPOCH, row),
                        (int) cell(INDEX, row)),
                    Verdict.values()[(int) cell(VERDICT, row)],
                    cell(TIME, row)));
  }

  /** A few bytes for each sampled verdict, and ten for each rule. */
  public synchronized byte[] encode() {
    var out = new ByteWriter();
    digest.write(out);
    out.writeVarint(steadyInstances);
    for (int column = 0; column <= TIME; column++) {
      out.writeVarint(columns.get(column).size());
      for (int row = 0; row < columns.get(column).size(); row++) {
        out.writeZigzag(cell(column, row) - predicted(column, row));
      }
    }
    return Zstd.compress(out.toByteArray(), ZSTD_LEVEL);
  }

  public static VerdictRecord decode(byte[] bytes) {
    var in = new ByteReader(Zstd.decompress(bytes, (int) Zstd.getFrameContentSize(bytes)));
    var record = new VerdictRecord(Digest.read(in));
    record.steadyInstances = in.readVarint();
    for (int column = 0; column <= TIME; column++) {
      int rows = in.readCount();
      for (int row = 0; row < rows; row++) {
        record.columns.get(column).add(in.readZigzag() + record.predicted(column, row));
      }
    }
    return record;
  }

  public VerdictRecord addAll(VerdictRecord other) {
    digest.addAll(other.digest);
    steadyInstances += other.steadyInstances;
    IntStream.rangeClosed(0, TIME).forEach(it -> columns.get(it).addAll(other.columns.get(it)));
    return this;
  }

  /** Verdicts come in runs of one node and epoch, so most columns are stored as differences. */
  private long predicted(int column, int row) {
    return row == 0 || column == RULE || column == VERDICT ? 0 : cell(column, row - 1);
  }

  private long cell(int column, int row) {
    return columns.get(column).getLong(row);
  }
}
