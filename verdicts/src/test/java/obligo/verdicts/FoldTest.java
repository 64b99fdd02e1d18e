package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.Verdict;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.DocketImage;
import obligo.verdicts.docket.Page;
import obligo.verdicts.docket.Report;
import obligo.verdicts.records.RecordCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FoldTest {
  private static final int EPOCHS = 400;

  static IntStream seeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void pagesThatWaitForLongAreDecidedAlikeOnBothSides(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    var owner = new Docket(Samples.LAYOUT, 0, rulebook);
    var register = new Docket(Samples.LAYOUT, 0, rulebook);
    var writer = new RecordCodec(owner);
    var reader = new RecordCodec(register);
    List<String> decided = new ArrayList<>();
    List<String> logged = new ArrayList<>();

    for (int epoch = 0; epoch <= EPOCHS; epoch++) {
      owner.declare(epoch, Samples.events(random, random.nextInt(40)));
      for (Page page : owner.pages()) {
        if (epoch == EPOCHS || page.epoch() == epoch || random.nextInt(150) == 0) {
          decide(owner, page, epoch == EPOCHS ? 1 : 0.7, random, decided);
        }
      }
      // Records are sometimes held back for longer than it takes a page to be folded.
      if (epoch < 150 || epoch > 300) {
        for (Report report : owner.news().cut(owner.next(), false)) {
          Report read = reader.decode(writer.encode(report));
          register.check(read);
          register.follow(
              read, (rule, _, at, index, _, _) -> logged.add(rule + " " + at + " " + index));
        }
        assertThat(image(register)).isEqualTo(image(owner));
      }
    }

    assertThat(logged.stream().sorted()).isEqualTo(decided.stream().sorted().toList());
    assertThat(register.openEntries()).isZero();
  }

  @Test
  void anOldPageLetsGoOfItsClosedEntries() {
    var random = new Random(1);
    var docket = new Docket(Samples.LAYOUT, 0, Rulebook.of(Samples.rules(random, 30)));
    docket.declare(0, Samples.events(random, 5000));
    Page page = docket.pages().iterator().next();
    int last = page.size() - 1;
    int[] rules = page.rules(last);
    for (int entry = 0; entry < last; entry++) {
      for (int slot = 0; slot < page.rules(entry).length; slot++) {
        docket.decide(page, entry, slot, Verdict.MET, null);
      }
    }
    docket.news().cut(docket.next(), false);

    IntStream.range(1, 200).forEach(epoch -> docket.declare(epoch, List.of()));

    assertThat(image(docket)).hasSizeLessThan(100);
    assertThat(page.rules(0)).isEmpty();
    assertThat(page.rules(last)).isEqualTo(rules);
  }

  private static void decide(
      Docket docket, Page page, double share, Random random, List<String> decided) {
    for (int entry = 0; entry < page.size(); entry++) {
      int[] rules = page.rules(entry);
      for (int slot = 0; slot < rules.length; slot++) {
        if (page.isOpen(entry, slot) && random.nextDouble() < share) {
          decided.add(rules[slot] + " " + page.epoch() + " " + page.index(entry));
          docket.decide(page, entry, slot, Verdict.MET, null);
        }
      }
    }
  }

  private static byte[] image(Docket docket) {
    var out = new ByteWriter();
    DocketImage.write(docket, out);
    return out.toByteArray();
  }
}
