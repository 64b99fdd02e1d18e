package obligo.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import obligo.formats.DurableFiles;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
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
          "The old cluster's newest secrets/tokens. Only tokens that it lists go on working. Default: the one in the folder that the backup was made from, and those of earlier restores.")
  @Nullable Path newest;

  @Option(
      names = "--none-revoked",
      description = "If that file is lost, confirm that no token was revoked after the backup.")
  boolean noneRevoked;

  void withdrawRevoked(Secrets restored, boolean isTrial) throws IOException {
    Tokens tokens = restored.tokens();
    List<Path> lineage = takeLineage(restored);
    List<Path> remaining = new ArrayList<>();
    for (Path file : lineage) {
      if (isAnother(file, tokens)) {
        remaining.add(file);
      }
    }
    boolean isWhole = !lineage.isEmpty() && remaining.equals(lineage);
    // A cluster whose folder is gone may have revoked any token, even one that this backup lacks.
    Path listed = isWhole || remaining.isEmpty() ? tokens.file() : remaining.getFirst();
    DurableFiles.replaceSecret(
        tokens.file().resolveSibling(Tokens.EVER_LISTED), Files.readString(listed));
    if (!remaining.isEmpty() && !isTrial) {
      isWhole &= noteSuccessor(remaining.getLast(), tokens);
    }
    List<Path> witnesses = newest != null ? List.of(newest) : isWhole ? lineage : List.of();
    if (!witnesses.isEmpty()) {
      for (Path witness : witnesses) {
        // An earlier restore may be of an older backup, which lacked some tokens.
        int withdrawn =
            witness.equals(witnesses.getFirst())
                ? tokens.keepOnlyThoseIn(witness)
                : tokens.withdrawThoseDropped(witness.resolveSibling(Tokens.EVER_LISTED), witness);
        System.err.printf(
            "The backup's tokens still work, except for %d that %s no longer lists.%n",
            withdrawn, witness);
      }
    } else if (noneRevoked) {
      var _ = tokens.keepOnlyThoseIn(tokens.file());
    } else {
      tokens.revokeAll();
      System.err.println(
          "NO CLIENT'S TOKEN WORKS, since nothing says which were revoked after the backup. Make"
              + " new ones, or restore again with --tokens FILE or --none-revoked.");
    }
  }

  /** That file of tokens, and those of the clusters that have since taken its cluster's place. */
  static List<Path> lineageOf(Path origin) throws IOException {
    Set<Path> files = new LinkedHashSet<>();
    Path file = origin;
    while (files.add(file) && Files.exists(noteBeside(file))) {
      file = Path.of(Files.readString(noteBeside(file)));
    }
    return List.copyOf(files);
  }

  private static Path noteBeside(Path tokens) {
    return new Secrets(tokens.resolveSibling("")).successorNote();
  }

  private static List<Path> takeLineage(Secrets restored) throws IOException {
    Path note = restored.folder().resolve(ORIGIN);
    if (Files.notExists(note)) {
      return List.of();
    }
    Path origin = Path.of(Files.readString(note));
    Files.delete(note);
    // Another cluster may have taken the old folder's place.
    return isAnother(origin, restored.tokens()) && restored.tokens().sharesAnyWith(origin)
        ? lineageOf(origin)
        : List.of();
  }

  /** A restore into an earlier folder's place finds only its own copy there. */
  private static boolean isAnother(Path file, Tokens restored) throws IOException {
    return Files.exists(file) && !Files.isSameFile(file, restored.file());
  }

  private static boolean noteSuccessor(Path predecessor, Tokens restored) {
    try {
      DurableFiles.replaceSecret(
          noteBeside(predecessor), restored.file().toAbsolutePath().toString());
      return true;
    } catch (IOException e) {
      System.err.printf(
          "Cannot note beside %s that it is out of date, so every restore needs --tokens: %s%n",
          predecessor, e);
      return false;
    }
  }
}
