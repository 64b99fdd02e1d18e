package obligo.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestInputStream;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.formats.PrivateFiles;
import obligo.formats.Sha256;
import obligo.model.BadInput;

/**
 * Any number of backups of one cluster, which share their files. A backup exists once its manifest
 * does, and that is written last.
 *
 * <pre>
 * backups/TIME    a manifest
 *   TIME-partial  one that lacks a journal, and so is restored only if it is named
 * files/XX/SHA    a file, named by its SHA-256
 * files/drafts/   files on their way
 * lock            held by the command that writes
 * </pre>
 */
record BackupFolder(Path path) {
  private static final String PARTIAL = "-partial";
  private static final String NAME = "[0-9T-]+\\.[0-9]{3}Z(" + PARTIAL + ")?";
  private static final Set<String> OWN = Set.of("backups", "files", "lock", "lost+found");
  private static final String OWN_FILE = "[0-9a-f]{2}/[0-9a-f]{64}|drafts/[0-9]+";

  /** Makes the folder if there is none, and keeps other writers out until this is closed. */
  FileChannel lock() throws IOException {
    PrivateFiles.createFolders(path);
    if (names().isEmpty() && holdsOthersFiles()) {
      throw new BadInput(path + " holds other files; name an empty folder, or one of backups");
    }
    FileChannel file = PrivateFiles.open(path.resolve("lock"));
    if (file.tryLock() == null) {
      file.close();
      throw new BadInput("another backup is being written to " + path);
    }
    PrivateFiles.createFolders(manifests());
    PrivateFiles.createFolders(drafts());
    return file;
  }

  /** The lock is made first, so folders of our names that are there without it are not ours. */
  private boolean holdsOthersFiles() throws IOException {
    List<String> found = namesIn(path);
    return !(found.contains("lock") ? OWN : Set.of("lost+found")).containsAll(found);
  }

  /** Oldest first. */
  List<String> names() throws IOException {
    return DurableFiles.exists(manifests()) && Files.isDirectory(manifests())
        ? namesIn(manifests()).stream().filter(name -> name.matches(NAME)).sorted().toList()
        : List.of();
  }

  List<String> namesOfWholeOnes() throws IOException {
    return names().stream().filter(name -> !isPartial(name)).toList();
  }

  static boolean isPartial(String name) {
    return name.endsWith(PARTIAL);
  }

  /**
   * The name that was asked for, or the newest whole one's. Throws unless there is such a backup.
   */
  String choose(Optional<String> asked) throws IOException {
    List<String> names = names();
    if (names.isEmpty()) {
      throw new BadInput(path + " holds no finished backup");
    } else if (asked.isPresent() && !names.contains(asked.get())) {
      throw new BadInput("%s has no backup %s, but these: %s".formatted(path, asked.get(), names));
    }
    List<String> whole = namesOfWholeOnes();
    if (asked.isEmpty() && isPartial(names.getLast())) {
      String note =
          "the newest backup lacks a journal. To choose it, give --backup " + names.getLast();
      if (whole.isEmpty()) {
        throw new BadInput(note);
      }
      System.err.println(note);
    }
    return asked.orElseGet(whole::getLast);
  }

  Manifest manifest(String name) throws IOException {
    Path file = manifests().resolve(name);
    try {
      return Manifest.parse(Files.readString(file, ISO_8859_1));
    } catch (BadInput e) {
      throw new BadInput(file + ": " + e.getMessage(), e);
    }
  }

  /** Finishes a backup whose files are all here, and returns its name. */
  String add(Manifest manifest) throws IOException {
    return finish(manifest, "");
  }

  String addPartial(Manifest manifest) throws IOException {
    return finish(manifest, PARTIAL);
  }

  private String finish(Manifest manifest, String suffix) throws IOException {
    for (String part : namesIn(files())) {
      DurableFiles.sync(files().resolve(part));
    }
    DurableFiles.sync(files());
    DurableFiles.sync(path);
    String name = manifest.taken().replace(':', '-') + suffix;
    DurableFiles.replace(manifests().resolve(name), manifest.text());
    return name;
  }

  /** Whether a file is here, going by its length. */
  boolean has(Manifest.Entry entry) {
    Path file = pathOf(entry.sha256());
    return Files.isRegularFile(file) && file.toFile().length() == entry.bytes();
  }

  /**
   * Saves a file of that length, and returns its SHA-256. Only a failure of the source is a checked
   * exception, since only that is worth another try.
   */
  String put(InputStream source, long bytes) throws IOException {
    var digesting = new DigestInputStream(source, Sha256.begin());
    Path draft = unchecked(() -> Files.createTempFile(drafts(), "", ""));
    try (OutputStream out = unchecked(() -> Files.newOutputStream(draft))) {
      byte[] buffer = new byte[1 << 18];
      for (int read; (read = digesting.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        write(out, buffer, read);
      }
      if (Files.size(draft) != bytes) {
        throw new IOException(
            "a file of %d bytes came with %d".formatted(bytes, Files.size(draft)));
      }
      return unchecked(() -> adopt(draft, digestOf(digesting)));
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Reads a file out. Throws {@link BadInput} afterwards unless it was whole. */
  void copy(Manifest.Entry entry, OutputStream out) throws IOException {
    Path file = pathOf(entry.sha256());
    if (!DurableFiles.exists(file)) {
      throw new BadInput(file + " is missing, which holds " + entry.name());
    }
    try (var in = new DigestInputStream(Files.newInputStream(file), Sha256.begin())) {
      if (in.transferTo(out) != entry.bytes() || !digestOf(in).equals(entry.sha256())) {
        throw new BadInput(file + " is damaged, which holds " + entry.name());
      }
    }
  }

  /**
   * Deletes all but so many of the newest backups, and each of its own files that none names. No
   * partial backup takes a whole one's place.
   */
  void keep(int count) throws IOException {
    keepOnly(
        Stream.of(names(), namesOfWholeOnes())
            .flatMap(all -> all.reversed().stream().limit(count))
            .toList());
  }

  void keepOnly(List<String> kept) throws IOException {
    List<String> names = names();
    Set<Path> needed = new HashSet<>();
    for (String name : kept) {
      manifest(name).files().forEach(entry -> needed.add(pathOf(entry.sha256())));
    }
    for (String name : names.stream().filter(it -> !kept.contains(it)).toList()) {
      Files.delete(manifests().resolve(name));
    }
    DurableFiles.sync(manifests());
    for (Path file : Folders.walk(files())) {
      if (!needed.contains(file) && files().relativize(file).toString().matches(OWN_FILE)) {
        Files.delete(file);
      }
    }
  }

  Path pathOf(String sha256) {
    return files().resolve(sha256.substring(0, 2)).resolve(sha256);
  }

  private String adopt(Path draft, String sha256) throws IOException {
    DurableFiles.sync(draft);
    PrivateFiles.createFolders(pathOf(sha256).resolveSibling(""));
    Files.move(draft, pathOf(sha256), StandardCopyOption.ATOMIC_MOVE);
    return sha256;
  }

  private Path manifests() {
    return path.resolve("backups");
  }

  private Path files() {
    return path.resolve("files");
  }

  private Path drafts() {
    return files().resolve("drafts");
  }

  private static String digestOf(DigestInputStream read) {
    return HexFormat.of().formatHex(read.getMessageDigest().digest());
  }

  private static List<String> namesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.map(each -> each.getFileName().toString()).toList();
    }
  }

  private void write(OutputStream out, byte[] buffer, int length) {
    var _ =
        unchecked(
            () -> {
              out.write(buffer, 0, length);
              return length;
            });
  }

  private interface DiskWork<T> {
    T run() throws IOException;
  }

  private <T> T unchecked(DiskWork<T> work) {
    try {
      return work.run();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + path + ": " + e.getMessage(), e);
    }
  }
}
