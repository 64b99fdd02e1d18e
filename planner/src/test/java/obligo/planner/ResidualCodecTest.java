package obligo.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Residual;
import obligo.model.BadInput;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

class ResidualCodecTest {
  private static final String CAPTURED =
      "count[0,90](capture(id == h.id, amount > h.amount / 2) at h.settle) >= 3";
  private static final String RELEASED = "eventually release(id == h.id) at pair";

  /** Two more captures are owed by epoch 100. Stored bytes must read the same in every release. */
  private static final byte[] STORED =
      HexFormat.of().parseHex("010a019da90d10a0f8f12a671be973e8304dae402a6300009e0104");

  @Test
  void theStoredFormStaysAsItIs() {
    RulePlan rule = Plans.expecting(CAPTURED + " and " + RELEASED).rule(0);
    Facts facts = Plans.begun(rule, 10);
    facts.match(0, 0, 12, 1);
    facts.match(1, 0, 13, 1);
    facts.heard(0, 20);
    ByteWriter out = new ByteWriter();
    ResidualCodec.write(Residual.of(rule.formula(), 10, facts), rule, out);
    assertThat(HexFormat.of().formatHex(out.toByteArray()))
        .isEqualTo(HexFormat.of().formatHex(STORED));
  }

  @Test
  void aPlanThatNumbersEverythingOtherwiseReadsIt() {
    RulePlan rule = Plans.expecting(RELEASED + " and " + CAPTURED).rule(0);
    Residual residual = ResidualCodec.read(new ByteReader(STORED), rule);
    Facts facts = Plans.begun(rule, 10);
    facts.match(0, 0, 30, 5);
    facts.match(1, 0, 30, 1);
    assertThat(new Evaluator().forecast(residual.formula(), 10, facts))
        .isEqualTo(new Forecast(Verdict.BROKEN, 100));
    facts.match(1, 0, 31, 1);
    assertThat(new Evaluator().forecast(residual.formula(), 10, facts))
        .isEqualTo(new Forecast(Verdict.MET, Forecast.PROVED));
  }

  @Test
  void oneOfAnotherRuleIsRefused() {
    RulePlan other = Plans.expecting(RELEASED).rule(0);
    assertThatThrownBy(() -> ResidualCodec.read(new ByteReader(STORED), other))
        .isInstanceOf(BadInput.class);
  }

  @Test
  void oneThatIsCutShortIsRefused() {
    RulePlan rule = Plans.expecting(CAPTURED).rule(0);
    for (int length = 0; length < STORED.length; length++) {
      ByteReader in = new ByteReader(Arrays.copyOf(STORED, length));
      assertThatThrownBy(() -> ResidualCodec.read(in, rule)).isInstanceOf(BadInput.class);
    }
  }
}
