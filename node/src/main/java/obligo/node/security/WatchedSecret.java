package obligo.node.security;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.node.deployment.WatchedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files of secrets that a running process follows. A change counts as seen only once it is used.
 */
final class WatchedSecret {
  private static final Logger LOG = LoggerFactory.getLogger(WatchedSecret.class);

  private final List<WatchedFile> files;
  private volatile Optional<String> complaint = Optional.empty();

  WatchedSecret(Path... files) {
    this.files = Stream.of(files).map(WatchedFile::new).toList();
    this.files.forEach(WatchedFile::readAgain);
  }

  /** Runs the loader at the first call, after a change, and for as long as it throws BadInput. */
  synchronized void follow(Runnable loader) {
    if (files.stream().filter(WatchedFile::changed).toList().isEmpty() && complaint.isEmpty()) {
      return;
    }
    try {
      loader.run();
      complaint = Optional.empty();
    } catch (BadInput e) {
      if (complaint.isEmpty()) {
        LOG.warn("A secret is tried again until it can be used: {}", e.getMessage());
      }
      complaint = Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Why the files could not be used when they were last tried. */
  Optional<String> complaint() {
    return complaint;
  }
}
