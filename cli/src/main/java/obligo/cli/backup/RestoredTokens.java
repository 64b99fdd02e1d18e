package obligo.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import obligo.node.security.Secrets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Decides which of a backup's tokens go on working. The backup cannot know what was revoked after
 * it, so a token stays only if something later vouches for it.
 */
final class RestoredTokens {
  /** The file of a backup that says where the cluster's folder kept its tokens. */
  static final String ORIGIN = "tokens-origin";

  @Option(
      names = "--tokens",
      paramLabel = "FILE",
      description =
          "The old cluster's newest secrets/tokens. Only tokens that it lists go on working. Default: the one in the folder that the backup was made from.")
  @Nullable Path newest;

  @Option(
      names = "--none-revoked",
      description = "If that file is lost, confirm that no token was revoked after the backup.")
  boolean noneRevoked;

  void withdrawRevoked(Secrets restored) throws IOException {
    Optional<Path> origin = takeOrigin(restored);
    Optional<Path> witness = Optional.ofNullable(newest).or(() -> origin);
    if (witness.isPresent()) {
      int withdrawn = restored.tokens().keepOnlyThoseIn(witness.get());
      System.err.printf(
          "The backup's tokens still work, except for %d that %s no longer lists.%n",
          withdrawn, witness.get());
    } else if (noneRevoked) {
      var _ = restored.tokens().keepOnlyThoseIn(restored.tokens().file());
    } else {
      restored.tokens().revokeAll();
      System.err.println(
          "NO CLIENT'S TOKEN WORKS, since nothing says which were revoked after the backup. Make"
              + " new ones, or restore again with --tokens FILE or --none-revoked.");
    }
  }

  private static Optional<Path> takeOrigin(Secrets restored) throws IOException {
    Path note = restored.folder().resolve(ORIGIN);
    if (Files.notExists(note)) {
      return Optional.empty();
    }
    Path origin = Path.of(Files.readString(note));
    Files.delete(note);
    // A restore into the old folder's place finds only its own copy there, and another cluster may
    // have taken that place too.
    return Files.exists(origin)
            && !Files.isSameFile(origin, restored.tokens().file())
            && restored.tokens().sharesAnyWith(origin)
        ? Optional.of(origin)
        : Optional.empty();
  }
}
