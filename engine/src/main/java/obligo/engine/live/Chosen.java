package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import obligo.model.Event;
import obligo.verdicts.pending.EpochInstances;

/** Declared instances of one epoch that are to be opened. Those of one entry are together. */
public final class Chosen {
  private static final int WIDTH = 3;

  public final EpochInstances declared;

  /** All those of the epoch. They are read only if some instance is chosen. */
  public List<Event> events = List.of();

  /** Whether they have waited already, so that their obligations should not wait for company. */
  public boolean isOverdue;

  private final IntArrayList rows;

  public Chosen(EpochInstances declared, int expected) {
    this.declared = declared;

    rows = new IntArrayList(expected * WIDTH);
  }

  public void add(int entry, int slot, int rule) {
    rows.add(entry);
    rows.add(slot);
    rows.add(rule);
  }

  public int size() {
    return rows.size() / WIDTH;
  }

  public int entry(int at) {
    return rows.getInt(at * WIDTH);
  }

  int slot(int at) {
    return rows.getInt(at * WIDTH + 1);
  }

  public int rule(int at) {
    return rows.getInt(at * WIDTH + 2);
  }
}
