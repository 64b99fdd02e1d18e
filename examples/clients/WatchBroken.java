package clients;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.client.Endpoints;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.model.Verdict;

/** Prints broken verdicts as they come. Arguments: a token file, then the URLs of any processes. */
class WatchBroken {
  public static void main(String[] args) throws Exception {
    var urls = List.of(args).subList(1, args.length);
    var processes = Endpoints.of(urls, Files.readString(Path.of(args[0])));
    var query = VerdictQuery.ALL.withOnly(Verdict.BROKEN).following();
    try (var subscriber = new Subscriber(processes, query)) {
      subscriber.forEach(broken -> System.out.println(broken.rule() + " " + broken.trigger()));
    }
  }
}
