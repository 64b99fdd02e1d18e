package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Names;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.Source;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Place;
import obligo.protocol.InstanceId;
import obligo.protocol.KeyDigest;
import obligo.protocol.Lasting.Share;
import org.jspecify.annotations.Nullable;

/**
 * Into how many shares an owner divides the keys of each large group, and the numbers of those.
 *
 * <p>Every keeper trades packets with every member and owner, so a group begins with one share.
 * When a keeper asks for more, later rows get a new <b>division</b>. Earlier ones stay where they
 * are, so nothing is asked again.
 */
final class Divisions {
  private static final int FIRST_PARTS = 1;

  private static final InstanceId FIRST = InstanceId.firstOf(0);

  /** Rows from this one on are divided as this share is. */
  private record Change(InstanceId first, Share share) {
    static Change read(ByteReader in) {
      return new Change(InstanceKeys.read(in), Share.read(in));
    }

    void write(ByteWriter out) {
      InstanceKeys.write(out, first);
      share.write(out);
    }
  }

  private static final class Division {
    final List<Integer> members;
    final int parts;

    /** The numbers of its sources, or 0. */
    final int[] numbers;

    Division(List<Integer> members, int parts) {
      this.members = List.copyOf(members);
      this.parts = parts;
      numbers = new int[parts * Share.COPIES];
    }
  }

  private final Names<Share> shares;
  private final Names<Change> changes;

  /** Each by the first rows of its divisions. */
  private final Map<List<Integer>, NavigableMap<InstanceId, Division>> groups = new HashMap<>();

  /** The same. To hash a large group for each row would cost. */
  private final IdentityHashMap<Place, NavigableMap<InstanceId, Division>> byPlace =
      new IdentityHashMap<>();

  private final Map<Integer, NavigableMap<InstanceId, Division>> bySource = new HashMap<>();

  Divisions(DurableContext context) {
    shares = new Names<>(context.tables(), Progress.SHARE, Share::write, Share::read);
    changes = new Names<>(context.tables(), Progress.DIVISION, Change::write, Change::read);
    for (int at = 0; at < shares.size(); at++) {
      var _ = groupOf(shares.get(at).members(), shares.get(at).parts());
    }
    for (int at = 0; at < changes.size(); at++) {
      apply(changes.get(at));
    }
  }

  /** The number of the source that is one keeper of a row with this key. */
  int sourceOf(Place place, List<Integer> members, InstanceId row, long keyHigh, int copy) {
    Division division = at(byPlace.computeIfAbsent(place, _ -> groupOf(members, FIRST_PARTS)), row);
    int part = KeyDigest.partition(keyHigh, division.parts);
    int at = part * Share.COPIES + copy;
    if (division.numbers[at] == 0) {
      var share = new Share(division.members, part, division.parts, copy);
      division.numbers[at] = Source.FIRST_SHARE + shares.numberOf(share);
    }
    return division.numbers[at];
  }

  Source source(int number) {
    return new Source(number, number < Source.FIRST_SHARE ? null : shareOf(number));
  }

  /** False for a row that only a lost history of this store can have asked of the source. */
  boolean mayAsk(InstanceId row, int source) {
    return source < Source.FIRST_SHARE || at(groupOf(source), row).parts == shareOf(source).parts();
  }

  /** The first row of the division after a source's, if there is one. */
  @Nullable InstanceId endOf(int source) {
    if (source >= Source.FIRST_SHARE) {
      for (var division : groupOf(source).entrySet()) {
        if (division.getValue().parts > shareOf(source).parts()) {
          return division.getKey();
        }
      }
    }
    return null;
  }

  /** Has a source's group divided into so many parts, from a place that no row has reached. */
  void divide(int source, int parts, InstanceId first) {
    if (parts > groupOf(source).lastEntry().getValue().parts) {
      var change = new Change(first, new Share(shareOf(source).members(), 0, parts, 0));
      var _ = changes.numberOf(change);
      apply(change);
    }
  }

  private void apply(Change change) {
    List<Integer> members = change.share().members();
    groupOf(members, FIRST_PARTS)
        .put(change.first(), new Division(members, change.share().parts()));
  }

  private static Division at(NavigableMap<InstanceId, Division> group, InstanceId row) {
    return requireNonNull(group.floorEntry(row)).getValue();
  }

  private Share shareOf(int source) {
    return shares.get(source - Source.FIRST_SHARE);
  }

  private NavigableMap<InstanceId, Division> groupOf(int source) {
    return bySource.computeIfAbsent(source, _ -> groupOf(shareOf(source).members(), FIRST_PARTS));
  }

  /** The first share that was ever asked tells how a group was first divided. */
  private NavigableMap<InstanceId, Division> groupOf(List<Integer> members, int partsIfNew) {
    return groups.computeIfAbsent(
        List.copyOf(members), _ -> new TreeMap<>(Map.of(FIRST, new Division(members, partsIfNew))));
  }
}
