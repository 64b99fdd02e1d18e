package obligo.node.subscription;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import obligo.formats.VerdictFrame.Version;

/**
 * One copy of each version of the rules for all the reads of a process, for as long as any needs
 * it. Every read keeps every version, with the names of all its rules, and a copy for each would
 * outweigh all else that it holds.
 */
final class SharedVersions {
  private static final Map<Version, WeakReference<Version>> HELD = new WeakHashMap<>();

  private SharedVersions() {}

  static synchronized Version of(Version version) {
    WeakReference<Version> held = HELD.get(version);
    Version shared = held == null ? null : held.get();
    if (shared == null) {
      // Most names are those of the version before.
      List<String> names = version.rules().stream().map(String::intern).toList();
      shared =
          new Version(version.number(), version.start(), names, version.schema(), version.nodes());
      HELD.put(shared, new WeakReference<>(shared));
    }
    return shared;
  }
}
