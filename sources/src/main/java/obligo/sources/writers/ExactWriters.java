package obligo.sources.writers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.LiveSource.Numbered;
import obligo.sources.LiveSource.Post;
import obligo.sources.SavedMap;
import obligo.sources.SourceState;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.RecentIds;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Timestamps;

/**
 * Writers that number their posts and state their own watermarks. Posts are taken in order, and one
 * that contradicts what is saved is refused. Nothing is guessed and nothing runs on a timer, so no
 * fault can change what is sealed.
 *
 * <p>A writer that an applied change has taken out is given up. One that is only missing from this
 * machine's {@code sources.json} is waited for if it has posted, since the next leader's may list
 * it.
 *
 * <pre>
 * writer = next until hasEnded from skipped lastPost
 * </pre>
 */
public final class ExactWriters extends WriterPolicy {
  public static final int TAG = 3;

  /**
   * What is saved of one writer.
   *
   * @param fromMs the earliest time in its first post, from which it vouches
   * @param skippedMs an operator has given up what it has before this time
   * @param lastPost a digest of the post before the next
   */
  public record Writer(
      WriterPosition position, long fromMs, long skippedMs, SourceRecord.Id lastPost) {
    private static final Writer NEW =
        new Writer(new WriterPosition(1, 0, false), 0, 0, new SourceRecord.Id(0, 0));

    private long watermarkMs() {
      return position.hasEnded()
          ? Long.MAX_VALUE
          : Math.max(skippedMs, Timestamps.toMs(position.untilNs()));
    }

    public void write(ByteWriter out) {
      out.writeVarint(position.next());
      out.writeVarint(position.untilNs());
      out.writeBool(position.hasEnded());
      LongStream.of(fromMs, skippedMs).forEach(out::writeVarint);
      RecentIds.write(List.of(lastPost), out);
    }

    public static Writer read(ByteReader in) {
      return new Writer(
          new WriterPosition(in.readVarint(), in.readVarint(), in.readBool()),
          in.readVarint(),
          in.readVarint(),
          RecentIds.read(in).getFirst());
    }
  }

  private final SavedMap<Writer> writers;
  private final List<String> listed;

  private boolean hasGivenUpTheUnlisted;

  ExactWriters(SourceState state) {
    super(state);
    writers = state.exactWriters;
    listed = state.source.timing().writers();
  }

  private Writer writer(String name) {
    return writers.view().getOrDefault(name, Writer.NEW);
  }

  private Stream<String> names() {
    return Stream.concat(listed.stream(), writers.view().keySet().stream()).distinct();
  }

  public WriterPosition positionOf(String name) {
    WriterPosition saved = writer(name).position;
    long judgedNs = state.judgedUntilMs * Timestamps.NANOS_IN_MS;
    return new WriterPosition(saved.next(), Math.max(saved.untilNs(), judgedNs), saved.hasEnded());
  }

  @Override
  public Stream<Watermark> watermarks(long takenUntilMs, long nowMs) {
    return names().map(name -> Watermark.at(writer(name).watermarkMs()));
  }

  @Override
  public long latenessMs() {
    return 0;
  }

  @Override
  public long claimedBy(String name, long clockMs) {
    return Math.min(clockMs, writer(name).watermarkMs());
  }

  @Override
  public boolean isSlowest(long claimedMs) {
    return before(claimedMs).isEmpty();
  }

  private List<String> before(long timeMs) {
    return names().filter(name -> writer(name).watermarkMs() < timeMs).toList();
  }

  @Override
  public Waiting waiting(long nowMs) {
    List<String> silent = before(nowMs - Frontiers.SILENT_AFTER_MS);
    return new Waiting(
        Optional.of(
                "these writers are silent or behind: %s. One with nothing to say must go on posting empty bodies with ?until=. To end one that has sent everything, post with &last=true; or take it out of sources.json and apply that, which leaves a gap"
                    .formatted(String.join(", ", silent)))
            .filter(_ -> !silent.isEmpty()),
        silent.size());
  }

  @Override
  public void begin(long lastServedMs, long nowMs) {
    // One that has never posted may be running all the same, and be cut off.
    listed.forEach(name -> writers.put(name, writer(name)));
    names()
        .filter(name -> !listed.contains(name) && writer(name).fromMs == 0)
        .toList()
        .forEach(name -> giveUp(name, nowMs));
    watchIfAllHaveJoined();
  }

  @Override
  public void noteListed(List<String> names, long nowMs) {
    names.stream()
        .filter(name -> !writers.view().containsKey(name))
        .forEach(name -> giveUp(name, nowMs));
  }

  @Override
  public boolean hasUnsavedSilence() {
    return writers.hasChanges();
  }

  @Override
  public void advanceTo(long nowMs) {
    if (!hasGivenUpTheUnlisted && state.notedSettings().version() > 1) {
      hasGivenUpTheUnlisted = true;
      names().filter(name -> !listed.contains(name)).toList().forEach(name -> giveUp(name, nowMs));
      watchIfAllHaveJoined();
    }
  }

  /** Unless it has ended, it may have had more to send, which is refused from now on. */
  private void giveUp(String name, long nowMs) {
    Writer writer = writer(name);
    if (state.firstWatch.isUndecided() && writer.fromMs > 0) {
      state.doubts.addGap(0, writer.fromMs - 1);
    }
    if (writer.watermarkMs() <= nowMs) {
      state.doubts.addGap(writer.watermarkMs(), nowMs);
      state.firstWatch.mayHaveMissedChangesFrom(
          Math.max(writer.watermarkMs(), state.sealedUntilMs()));
    }
    writers.remove(name);
  }

  @Override
  public void noteUnknownPast(long nowMs) {
    state.firstWatch.beginsBy(SourceState.UNTIL_TOLD_MS);
  }

  /** A lost post may have held any time that the source would have taken. */
  @Override
  public long endOfLossAtARestore(long nowMs) {
    return nowMs + state.source.timing().maxAheadMs();
  }

  @Override
  public Post admit(Post post, long nowMs) {
    Numbered numbered = post.numbered();
    if (numbered == null) {
      if (!post.records().isEmpty()) {
        throw new IllegalArgumentException("an exact writer's records need a number");
      }
      return post;
    }
    Post keyed = post.with(post.records(), digestOf(post, numbered));
    WriterPosition position = positionOf(post.writer());
    Optional<String> flaw =
        numbered.seq() < position.next()
            ? Optional.of(
                    "post %d is saved already, and this one differs from it or is too old to compare. A writer that restarts must go on from post %d"
                        .formatted(numbered.seq(), position.next()))
                .filter(_ -> !isRepeat(keyed))
            : flawOfANewPost(post, numbered, position);
    if (flaw.isPresent()) {
      throw new OutOfTurn(flaw.get(), position);
    }
    return keyed;
  }

  private static SourceRecord.Id digestOf(Post post, Numbered numbered) {
    SourceRecord.Id body = Objects.requireNonNull(post.key(), "the digest of the body");
    String rest =
        "%d %d %b %b %d"
            .formatted(
                numbered.seq(), numbered.untilNs(), post.declaresGap(), post.isLast(), body.low());
    return SourceRecord.Id.ofPost(post.writer(), rest.getBytes(UTF_8), body.high());
  }

  private static Optional<String> flawOfANewPost(
      Post post, Numbered numbered, WriterPosition position) {
    if (position.hasEnded()) {
      return Optional.of("this writer has ended with last=true. Give its successor another name");
    } else if (numbered.seq() > position.next()) {
      return Optional.of(
          "post %1$d is the next, and not %2$d. Send it first. If it was saved before, and cannot be sent again, go on from %1$d with gap=true"
              .formatted(position.next(), numbered.seq()));
    }
    return post.records().stream()
        .filter(record -> record.matters() && record.timeNs() < position.untilNs())
        .findFirst()
        .map(
            record ->
                "a record has the time %s, but this writer has sent all until %s"
                    .formatted(
                        Instant.EPOCH.plusNanos(record.timeNs()), position.until().orElseThrow()));
  }

  @Override
  public boolean isRepeat(Post post) {
    Numbered numbered = post.numbered();
    Writer writer = writer(post.writer());
    return numbered != null
        && numbered.seq() < writer.position.next()
        && (writer.lastPost.equals(post.key()) || state.batcher.isRepeat(post.key()));
  }

  @Override
  public void took(Post post, Batcher.Placed placed, long nowMs) {
    Numbered numbered = post.numbered();
    Writer before = writer(post.writer());
    if (numbered == null || numbered.seq() < before.position.next()) {
      return;
    }
    boolean isFirst = numbered.seq() == 1;
    long statedMs = numbered.untilNs() > 0 ? Timestamps.toMs(numbered.untilNs()) : nowMs;
    long fromMs = isFirst ? SourceRecord.oldestMs(post.records(), statedMs) : before.fromMs;
    long untilNs = Math.max(before.position.untilNs(), numbered.untilNs());
    writers.put(
        post.writer(),
        new Writer(
            new WriterPosition(numbered.seq() + 1, untilNs, post.isLast()),
            fromMs,
            before.skippedMs,
            Objects.requireNonNull(post.key())));
    if (isFirst) {
      joined(fromMs);
    }
    if (post.declaresGap()) {
      long lostFromMs = Timestamps.toMs(before.position.untilNs());
      if (numbered.untilNs() > 0) {
        // An earlier time takes back what a fast clock has promised, as far as that is unsealed.
        state.doubts.addGapBefore(Math.min(lostFromMs, statedMs), untilNs);
      }
      if (numbered.untilNs() == 0 || post.isLast()) {
        state.doubts.addGap(lostFromMs, nowMs);
      }
      state.firstWatch.mayHaveMissedChangesFrom(
          Math.max(Math.min(lostFromMs, statedMs), state.sealedUntilMs()));
    }
    state.firstWatch.saw(post.records(), 0, state.batcher.nextEpoch());
  }

  /** Nobody knows what a writer would have sent before it began, unless nothing ran before. */
  private void joined(long fromMs) {
    boolean isNew = state.batcher.nextEpoch() == state.context.firstEpoch();
    if (state.firstWatch.isUndecided()) {
      watchIfAllHaveJoined();
    } else if (!isNew || state.firstWatch.hasAnUnknownPast()) {
      state.doubts.addGap(0, fromMs - 1);
    }
  }

  private void watchIfAllHaveJoined() {
    if (state.firstWatch.isUndecided() && names().allMatch(name -> writer(name).fromMs > 0)) {
      state.firstWatch.beginsBy(
          names().mapToLong(name -> writer(name).fromMs).reduce(state.sealedUntilMs(), Math::max));
    }
  }

  @Override
  public void skipTo(long timeMs) {
    for (String name : names().toList()) {
      Writer writer = writer(name);
      if (listed.contains(name)) {
        long skippedMs = Math.max(timeMs, writer.skippedMs);
        writers.put(name, new Writer(writer.position, writer.fromMs, skippedMs, writer.lastPost));
      } else {
        writers.remove(name);
      }
    }
    watchIfAllHaveJoined();
  }
}
