package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.VerdictBlock;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.storage.LogRange;
import obligo.storage.VerdictProbe;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Forty chunks of ten verdicts, under three levels of lists. Some verdicts are logged late. */
@Timeout(60)
class ArchiveIndexTest implements Archive.Repairs {
  private static final int CHUNK = 10;
  private static final int VERDICTS = 40 * CHUNK;

  private record Logged(long epoch, Verdict kind) {}

  private final Random random = new Random(1);
  private final List<Logged> logged = new ArrayList<>();
  private ReplicaFolder disk;
  @AutoClose private Archive archive;

  @BeforeEach
  void fill(@TempDir Path root) throws IOException {
    disk = new ReplicaFolder(root, RaftGroupId.emptyGroupId());
    archive = open();
    for (int n = 0; n < VERDICTS; n++) {
      long epoch = random.nextInt(10) == 0 ? random.nextInt(n + 1) : n;
      Verdict kind = Verdict.values()[random.nextInt(3)];
      logged.add(new Logged(epoch, kind));
      var block = new VerdictBlock.Builder();
      var trigger = new Event(0, new long[] {n}, new String[] {"t" + n});
      block.accept(0, 0, epoch, n, kind, kind == Verdict.MET ? null : new Evidence(trigger, "r"));
      archive.append(block.build(), 1);
      if (archive.end() % CHUNK == 0) {
        archive.seal(Long.MAX_VALUE);
      }
    }
    save(archive.seal(Long.MAX_VALUE));
  }

  @Test
  void itLeadsToTheChunksThatHaveAVerdictAndSoonToNoOthers() throws Exception {
    awaitAnExactIndex();
  }

  @Test
  void anArchiveFromBeforeTheIndexGetsOne() throws Exception {
    awaitAnExactIndex();
    archive.close();
    ReplicaFolder.deleteFrom(disk.indexFolder(), _ -> true);
    Files.delete(disk.indexFolder());

    archive = open();
    awaitAnExactIndex();
  }

  @Test
  void aDamagedOrMisplacedSummaryHidesNothingAndIsMadeAnew() throws Exception {
    awaitAnExactIndex();
    archive.close();
    byte[] other = {};
    for (Path summary : ReplicaFolder.list(disk.indexFolder())) {
      byte[] good = Files.readAllBytes(summary);
      byte[] zeroed = new byte[good.length];
      System.arraycopy(good, 0, zeroed, 0, random.nextInt(good.length));
      Files.write(summary, random.nextBoolean() ? zeroed : other);
      other = good;
    }

    archive = open();
    awaitAnExactIndex();
  }

  @Test
  void summariesGoWithTheirChunks() throws Exception {
    awaitAnExactIndex();
    Catalog kept = archive.seal(3000);
    archive.close();
    save(kept);

    assertThat(kept.first().count()).isGreaterThan(VERDICTS / 2);
    assertThat(ReplicaFolder.list(disk.indexFolder()))
        .map(file -> Long.valueOf(file.getFileName().toString().replaceFirst("\\..*", "")))
        .isNotEmpty()
        .allMatch(kept::keeps);
    archive = open();
    awaitAnExactIndex();
  }

  @Test
  void nothingAfterTheLimitIsPassedOver() throws Exception {
    awaitAnExactIndex();
    var nothing = new VerdictProbe(Set.of(), 0, 0);
    assertThat(archive.nextRange(nothing, 0, 125).start().count()).isEqualTo(120);
  }

  @Test
  void scatteredEpochsTakeBoundedRoomAndNoneIsLost() {
    var ranges = new EpochRanges();
    long[] epochs = random.longs(20_000, 0, 1L << 40).toArray();
    for (long epoch : epochs) {
      ranges.add(epoch, epoch);
    }
    var out = new ByteWriter();
    ranges.write(out);
    var read = new EpochRanges();
    read.read(new ByteReader(out.toByteArray()));

    assertThat(out.size()).isLessThan(16 << 10);
    assertThat(LongStream.of(epochs)).allMatch(epoch -> read.overlaps(epoch, epoch));
  }

  /** At no time may it lead past a chunk that is needed. */
  private void awaitAnExactIndex() throws IOException, InterruptedException {
    for (int n = 0; n < VERDICTS; n++) {
      var byEpoch = new VerdictProbe(Set.of(logged.get(n).kind), n, n + 3);
      List<Long> keys = List.of(VerdictProbe.keyOfWord(n), VerdictProbe.keyOfText("t" + n));
      var byKeys = new VerdictProbe(VerdictProbe.UNMET, 0, VERDICTS, List.of(keys));
      while (!isExact(byEpoch, IntStream.range(0, VERDICTS)) || !isExact(byKeys, IntStream.of(n))) {
        Thread.sleep(1);
      }
    }
  }

  private boolean isExact(VerdictProbe probe, IntStream withItsKeys) throws IOException {
    List<Long> needed =
        withItsKeys
            .filter(n -> n >= archive.first())
            .filter(n -> probe.covers(logged.get(n).epoch, logged.get(n).kind))
            .mapToObj(n -> (long) n / CHUNK * CHUNK)
            .distinct()
            .toList();
    List<Long> forward = new ArrayList<>();
    for (LogRange range = archive.nextRange(probe, archive.first(), VERDICTS);
        range.start().count() < VERDICTS;
        range = archive.nextRange(probe, range.end(), VERDICTS)) {
      assertThat(archive.contains(range.start())).isTrue();
      forward.add(range.start().count());
    }
    List<Long> backward = new ArrayList<>();
    for (Optional<LogRange> range = archive.previousRange(probe, VERDICTS);
        range.isPresent();
        range = archive.previousRange(probe, backward.getFirst())) {
      backward.addFirst(range.get().start().count());
    }
    assertThat(needed).isSubsetOf(forward).isSubsetOf(backward);
    return forward.equals(needed) && backward.equals(needed);
  }

  private Archive open() throws IOException {
    return new Archive(disk, disk.recover().catalog(), 3, this);
  }

  private void save(Catalog catalog) throws IOException {
    disk.save(new Snapshot(TermIndex.valueOf(1, catalog.end().count()), catalog, new byte[0]));
  }

  @Override
  public void refetch(long verdict) {
    throw new AssertionError("no chunk is damaged");
  }

  @Override
  public void rebuild(IOException cause) {
    throw new AssertionError(cause);
  }
}
