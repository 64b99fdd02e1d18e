package obligo.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.Locale;
import obligo.cli.ConnectionOptions;
import obligo.cli.Subcommand;
import obligo.client.Operator;
import obligo.formats.Json;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo skip}. */
@Command(
    name = "skip",
    description = {
      "Let a source that is waiting or has halted go on.",
      "With --partition and --offset, pass over the record of Kafka that status names.",
      "With only --as gap, stop waiting for idle partitions or writers, and end the epochs up to now as gaps.",
      "With --as closed, close a retired node for good."
    },
    footer = {
      "",
      "Example:",
      "  ./obligo skip bank --partition 2 --offset 1704 --as irrelevant --data cluster"
    })
public final class SkipCommand implements Subcommand {
  enum Meaning {
    IRRELEVANT,
    GAP,
    CLOSED
  }

  @Parameters(paramLabel = "NODE", description = "The node that has the source.")
  String node = "";

  @Option(names = "--partition", paramLabel = "N", description = "The record's partition.")
  @Nullable Integer partition;

  @Option(names = "--offset", paramLabel = "N", description = "The record's offset.")
  @Nullable Long offset;

  @Option(
      names = "--as",
      required = true,
      paramLabel = "WHAT",
      description =
          "irrelevant, if no rule needs it; gap, to leave undecided those that may; or closed.")
  Meaning meaning = Meaning.GAP;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    if ((partition == null) != (offset == null)
        || meaning == (offset == null ? Meaning.IRRELEVANT : Meaning.CLOSED)) {
      throw new BadInput(
          "give both --partition and --offset; or neither, with --as gap or --as closed");
    }
    String body =
        Json.write(
            out -> {
              out.writeStartObject()
                  .writeStringProperty("as", meaning.name().toLowerCase(Locale.ROOT));
              if (partition != null && offset != null) {
                out.writeNumberProperty("partition", partition)
                    .writeNumberProperty("offset", offset);
              }
              out.writeEndObject();
            });
    new Operator(connection.endpoints())
        .post("/v1/nodes/" + URLEncoder.encode(node, UTF_8) + "/skip", body);
    System.err.println(node + (meaning == Meaning.CLOSED ? " has closed" : " goes on"));
    return 0;
  }
}
