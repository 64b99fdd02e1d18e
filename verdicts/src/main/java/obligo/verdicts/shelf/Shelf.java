package obligo.verdicts.shelf;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.VerdictSink;
import obligo.verdicts.pending.Decisions;

/**
 * One owner's shelved instances, as the log has them: {@link Volume}s in order of their keys, and
 * then a <b>tail</b> in the heap. Instances join at the end, and each leaves with its one verdict.
 * What it writes depends only on the reports that it has followed.
 */
public final class Shelf {
  /** A volume that is written anew takes in a neighbour of up to this many times its size. */
  private static final int ABSORBED_FACTOR = 2;

  /** The tail's lists have spare room, and a snapshot has two copies. */
  private static final int BYTES_IN_THE_TAIL = 2 * InstanceList.BYTES_AN_INSTANCE;

  private final Cabinet cabinet;
  private final int owner;
  private final List<Volume> volumes = new ArrayList<>();
  private final Volume.Bookmark bookmark = new Volume.Bookmark();
  private InstanceList tail = new InstanceList();
  private ShelfKey end = ShelfKey.FIRST;
  private ShelfKey first = ShelfKey.FIRST;
  private long open;
  private long dropped;
  private long volumesHeapBytes;

  public Shelf(Cabinet cabinet, int owner) {
    this.cabinet = cabinet;
    this.owner = owner;
  }

  /** The key after the last that has been shelved. */
  public ShelfKey end() {
    return end;
  }

  public boolean hasBeenUsed() {
    return !end.equals(ShelfKey.FIRST);
  }

  public ShelfStanding standing() {
    return new ShelfStanding(first, dropped);
  }

  public long heapBytes() {
    return volumesHeapBytes + (long) BYTES_IN_THE_TAIL * tail.size();
  }

  public Stream<ShelfFile> files() {
    return volumes.stream().map(Volume::file);
  }

  /** Follows a report, and gives out its verdicts for the instances that were open. */
  public void follow(ShelfReport report, VerdictSink sink) {
    boolean hasFirstChanged = open == 0;
    for (ShelfReport.Decision decision : report.decided()) {
      ShelfKey key = decision.key();
      int index = close(key);
      if (index < 0) {
        dropped++;
      } else {
        open--;
        hasFirstChanged |= key.equals(first);
        if (!Decisions.RETRACTED.equals(decision.evidence())) {
          sink.accept(
              key.rule(), owner, key.epoch(), index, decision.verdict(), decision.evidence());
        }
      }
    }
    for (int place = volumes.size() - 1; place >= 0; place--) {
      if (volumes.get(place).isWorthRewriting()) {
        place = rewrite(place, openOf(volumes.remove(place)));
      }
    }
    if (report.move() != null) {
      add(report.move().instances(), report.move().end());
    } else if (report.returned() != null) {
      add(report.returned().instances(), report.returned().end());
    }
    if (hasFirstChanged) {
      InstanceList oldest = openFrom(first, 1);
      first = oldest.size() == 0 ? end : oldest.key(0);
    }
    weigh();
  }

  /** Some of the open instances from a key on, with none left out between. Empty at the end. */
  public InstanceList page(ShelfKey from) {
    return openFrom(from, cabinet.sizes().page());
  }

  /** What an owner needs to know of it with its lease. */
  public void describe(ByteWriter out) {
    end.write(out);
    out.writeVarint(open);
    first.write(out);
    out.writeVarint(dropped);
  }

  public void save(ByteWriter out) {
    describe(out);
    cabinet.save(out);
    out.writeVarint(volumes.size());
    volumes.forEach(volume -> volume.save(out));
    tail.write(out);
  }

  /** Reads a snapshot into one that is new. It reads no file. */
  public void load(ByteReader in) {
    end = ShelfKey.read(in);
    open = in.readVarint();
    first = ShelfKey.read(in);
    dropped = in.readVarint();
    cabinet.load(in);
    for (int left = in.readCount(); left > 0; left--) {
      volumes.add(new Volume(cabinet, in));
    }
    tail.read(in);
    weigh();
  }

  /** Gives up its files. It must not be used afterwards. */
  public void discard() {
    files().forEach(cabinet::release);
  }

  private int close(ShelfKey key) {
    if (tail.size() == 0 || key.compareTo(tail.key(0)) < 0) {
      return volumes.isEmpty() ? -1 : volumes.get(volumeWith(key)).close(key, bookmark);
    }
    int place = tail.find(key);
    if (place < 0) {
      return -1;
    }
    int index = tail.index(place);
    tail.remove(place);
    return index;
  }

  private void add(InstanceList instances, ShelfKey newEnd) {
    tail.addAll(instances, 0, instances.size());
    open += instances.size();
    end = newEnd;
    if (tail.size() >= cabinet.sizes().tail()) {
      var _ = rewrite(volumes.size(), tail);
      tail = new InstanceList();
    }
  }

  /**
   * Writes instances as the volumes at a place, with those of the neighbours that are not much
   * larger. Returns the place of the first.
   */
  private int rewrite(int place, InstanceList instances) {
    int from = place;
    int to = place;
    int total = instances.size();
    for (; from > 0 && absorbs(total, volumes.get(from - 1)); from--) {
      total += volumes.get(from - 1).open();
    }
    for (; to < volumes.size() && absorbs(total, volumes.get(to)); to++) {
      total += volumes.get(to).open();
    }
    InstanceList all = from == place ? instances : new InstanceList();
    if (from < place) {
      volumes.subList(from, place).forEach(volume -> takeOpen(volume, all));
      all.addAll(instances, 0, instances.size());
    }
    volumes.subList(place, to).forEach(volume -> takeOpen(volume, all));
    List<Volume> replaced = volumes.subList(from, to);
    replaced.clear();
    for (int at = 0, most = cabinet.sizes().volume(); at < total; at += most) {
      replaced.add(new Volume(cabinet, all, at, Math.min(total, at + most)));
    }
    return from;
  }

  private boolean absorbs(int total, Volume neighbour) {
    return neighbour.open() <= (long) ABSORBED_FACTOR * total
        && total + neighbour.open() <= cabinet.sizes().volume();
  }

  private InstanceList openOf(Volume replaced) {
    var instances = new InstanceList();
    takeOpen(replaced, instances);
    return instances;
  }

  private void takeOpen(Volume replaced, InstanceList to) {
    if (replaced.open() > 0) {
      to.reserve(to.size() + replaced.open());
      replaced.addOpen(replaced.first(), Integer.MAX_VALUE, to);
    }
    cabinet.release(replaced.file());
  }

  private InstanceList openFrom(ShelfKey from, int most) {
    var found = new InstanceList();
    for (int place = volumeWith(from); place < volumes.size() && found.size() < most; place++) {
      volumes.get(place).addOpen(from, most, found);
    }
    int place = tail.ceiling(from);
    found.addAll(tail, place, Math.min(tail.size(), place + most - found.size()));
    return found;
  }

  /** The place of the last volume that begins no later than a key, or else 0. */
  private int volumeWith(ShelfKey key) {
    int low = 0;
    for (int high = volumes.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (volumes.get(middle).first().compareTo(key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void weigh() {
    volumesHeapBytes = volumes.stream().mapToLong(Volume::heapBytes).sum();
  }
}
