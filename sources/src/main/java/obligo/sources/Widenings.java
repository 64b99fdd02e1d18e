package obligo.sources;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;

/**
 * When a source went over to each version that {@linkplain
 * obligo.sources.settings.SourceSettings#widenedBy widened} what it saves. One that is cut off from
 * the control log does so long after the version's start, and its seals until then prove nothing of
 * the events that it gains.
 */
final class Widenings {
  private static final int TAG = 19;

  /** By a version's id, the first epoch that holds nothing which was read by earlier settings. */
  final SavedMap<Long> saved =
      new SavedMap<>(TAG, (epoch, out) -> out.writeVarint(epoch), ByteReader::readVarint);

  /** It goes by just these versions. Those that are new to it count from that epoch. */
  void note(Collection<Long> versionIds, long firstEmptyEpoch) {
    List<String> keys = versionIds.stream().map(String::valueOf).toList();
    List.copyOf(saved.view().keySet()).stream()
        .filter(key -> !keys.contains(key))
        .forEach(saved::remove);
    keys.forEach(key -> saved.put(key, saved.view().getOrDefault(key, firstEmptyEpoch)));
  }

  Map<Long, Long> epochsByVersionId() {
    Map<Long, Long> epochs = new HashMap<>();
    saved.view().forEach((key, epoch) -> epochs.put(Long.valueOf(key), epoch));
    return Map.copyOf(epochs);
  }
}
