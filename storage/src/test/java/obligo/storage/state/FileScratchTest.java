package obligo.storage.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import obligo.state.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileScratchTest {
  private static final int WORDS = 20_001;

  @SuppressWarnings("NullAway.Init")
  @TempDir
  Path folder;

  @Test
  void wordsComeBackAndLeaveNoFileToBeFound() {
    try (var scratch = new FileScratch(folder.resolve("scratch"), 0)) {
      Scratch.Words first = save(scratch, 3);
      Scratch.Words second = save(scratch, -5);
      first.set(700, 1);

      assertThat(LongStream.range(0, WORDS))
          .allMatch(at -> first.get(at) == (at == 700 ? 1 : 3 * at) && second.get(at) == -5 * at);
      assertThat(folder).isEmptyDirectory();
    }
  }

  @Test
  void aSaveThatHasBegunHoldsUpNoOther() {
    try (var scratch = new FileScratch(folder.resolve("scratch"), 0)) {
      var word = new CompletableFuture<Long>();
      Scratch.Saving saving = scratch.beginSaving(out -> out.accept(word.join()));
      Scratch.Words other = save(scratch, 3);
      word.complete(7L);

      assertThat(requireNonNull(saving.finish()).get(0)).isEqualTo(7);
      assertThat(other.get(1)).isEqualTo(3);
    }
  }

  @Test
  void aSaveThatFailsOnItsThreadGivesNoWords() {
    try (var scratch = new FileScratch(folder.resolve("scratch"), 0)) {
      Scratch.Saving saving =
          scratch.beginSaving(
              out -> {
                out.accept(1);
                throw new UncheckedIOException(new IOException("No space left on device"));
              });

      assertThat(saving.finish()).isNull();
    }
  }

  @Test
  void aSectorThatTheDiskHasZeroedIsNotTakenForZeros() {
    try (var scratch = new FileScratch(folder.resolve("scratch"), 0)) {
      Scratch.Words words = save(scratch, 0);

      assertThat(words)
          .extracting("lines")
          .isInstanceOfSatisfying(
              MemorySegment.class, file -> file.asSlice(512, 512).fill((byte) 0));

      assertThat(words.get(0)).isZero();
      assertThatIllegalStateException().isThrownBy(() -> words.get(60));
    }
  }

  @Test
  void nothingCanBeReadOnceItIsClosed() {
    Scratch.Words words;
    try (var scratch = new FileScratch(folder.resolve("scratch"), 0)) {
      words = save(scratch, 3);
      assertThat(words.get(1)).isEqualTo(3);
    }

    assertThatIllegalStateException().isThrownBy(() -> words.get(1));
  }

  @Test
  void itLeavesTheJournalsTheirRoomAndSurvivesAMissingFolder() {
    try (var crowded =
            new FileScratch(folder.resolve("scratch"), folder.toFile().getUsableSpace());
        var lost = new FileScratch(folder.resolve("gone/scratch"), 0)) {
      assertThat(crowded.save(out -> out.accept(1))).isNull();
      assertThat(lost.save(out -> out.accept(1))).isNull();
    }
  }

  private static Scratch.Words save(Scratch scratch, long factor) {
    return requireNonNull(
        scratch.save(out -> LongStream.range(0, WORDS).map(at -> factor * at).forEach(out)));
  }
}
