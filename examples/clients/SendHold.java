package clients;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import obligo.client.Endpoints;
import obligo.client.Ledger;

/** Sends one epoch of the node "shop". Arguments: a token file, then the URLs of its replicas. */
class SendHold {
  public static void main(String[] args) throws Exception {
    var urls = List.of(args).subList(1, args.length);
    var replicas = Endpoints.of(urls, Files.readString(Path.of(args[0])));
    try (var ledger = Ledger.open(replicas, "shop")) {
      var hold = ledger.event("hold").set("id", UUID.randomUUID()).set("amount", 4200).build();
      System.out.println("saved; the next batch begins at " + ledger.seal(List.of(hold)).join());
    }
  }
}
