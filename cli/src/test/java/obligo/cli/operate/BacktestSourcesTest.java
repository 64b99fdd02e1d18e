package obligo.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import obligo.language.WorkloadFolder;
import obligo.model.EpochOffset;
import obligo.model.VerdictSink;
import obligo.node.inquiry.Investigation;
import obligo.node.inquiry.NoSuchInstance;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacktestSourcesTest {
  @TempDir Path folder;

  @BeforeEach
  void writeFolder() throws IOException {
    Files.createDirectories(folder.resolve("trace"));
    write("topology.json", "{'nodes': ['a', 'b', 'c'], 'groups': {'servers': ['b', 'c']}}");
    write(
        "rules.obl",
        """
        event ask(id: int) event tell(id: int) event poll(id: int) event reply(id: int)
        rule few on q: ask at a expect count[0,5](reply(id == q.id) at b) <= 50
        rule few_anywhere on q: poll at a expect count[0,5](reply(id == q.id) at servers) <= 50
        rule answered on q: tell at a expect eventually[0,900] reply(id == q.id) at c
        rule quiet on epoch expect not reply at b
        """);
    write(
        "trace/a.jsonl",
        """
        {'node':'a','epoch':1000,'through':1999,'events':[{'type':'ask','id':2},{'type':'poll','id':2},{'type':'tell','id':2}]}
        """);
    write(
        "trace/b.jsonl",
        "{'node':'b','epoch':1000,'through':1999,'events':[{'type':'reply','id':2}]}");
    write("trace/c.jsonl", "{'node':'c','epoch':1000,'through':1999}");
  }

  @Test
  void aSubformulaIsShownWithItsValuesAndItsRoute() throws IOException {
    assertThat(explain("few", 0, 0))
        .startsWith("few at a, epoch 1000, index 0: met at epoch 1005")
        .contains(
            """
              logged   met

            Asked b about reply(id == 2) in 1000..1005
            """);
  }

  @Test
  void aStoryHasItsOutcomeAndWhatWasLogged() throws IOException {
    assertThat(explain("answered", 0, 2)).contains("broken at epoch 1900", "logged   broken");
    assertThat(explain("quiet", VerdictSink.NONE, VerdictSink.NONE))
        .contains("broken at epoch 1000", "logged   broken");
  }

  @Test
  void whatIsNoInstanceIsRefused() {
    assertThatThrownBy(() -> explain("few", 0, 1)).isInstanceOf(NoSuchInstance.class);
    assertThatThrownBy(() -> explain("nothing", 0, 0)).isInstanceOf(NoSuchInstance.class);
  }

  private void write(String file, String text) throws IOException {
    Files.writeString(folder.resolve(file), text.replace('\'', '"'));
  }

  private String explain(String rule, int node, int index) throws IOException {
    var wanted = new Investigation.Wanted(rule, node, Optional.of(1000L), index);
    return InquiryText.of(
        BacktestSources.explain(WorkloadFolder.load(folder), new EpochOffset(1000, false), wanted));
  }
}
