package obligo.cli;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Endpoints;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command finds a running cluster. A token is never an argument, which others could see. */
public final class ConnectionOptions {
  @Option(names = "--data", paramLabel = "DIR", description = "The cluster's folder.")
  @Nullable Path data;

  @Option(names = "--url", paramLabel = "URL", description = "A process, in place of --data.")
  List<String> urls = new ArrayList<>();

  @Option(names = "--token-file", paramLabel = "FILE", description = "The token for --url.")
  @Nullable Path tokenFile;

  @Option(names = "--ca", paramLabel = "FILE", description = "The authority to trust for --url.")
  @Nullable Path authority;

  public Optional<DataFolder> folder() {
    return Optional.ofNullable(data).map(DataFolder::new);
  }

  public Endpoints endpoints() throws IOException {
    if (data != null && urls.isEmpty() && tokenFile == null) {
      // The JDK's HTTP client takes a fifth of a second to load, as does the deployment's parser.
      Thread.ofPlatform().daemon().start(() -> HttpClient.newHttpClient().close());
      return Connection.to(new DataFolder(data)).any();
    }
    if (data != null || urls.isEmpty() || tokenFile == null) {
      throw new BadInput("give either --data DIR, or --url URL with --token-file FILE");
    }
    if (!Files.isReadable(tokenFile)) {
      throw new BadInput("cannot read the token in " + tokenFile);
    }
    Endpoints endpoints = Endpoints.of(urls, Files.readString(tokenFile));
    return authority == null ? endpoints : endpoints.trusting(authority);
  }
}
