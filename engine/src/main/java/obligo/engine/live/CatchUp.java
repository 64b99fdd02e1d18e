package obligo.engine.live;

import java.util.List;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.OpenInstance;

/** Where instances go that the live path does not keep. It forgets their answers. */
public interface CatchUp {
  void take(OpenInstance instance);

  /** Takes one that a settler has declined, so that it asks again only patiently. */
  default void takeDeclined(OpenInstance instance) {
    take(instance);
  }

  /** Offers one that awaits only windows which are long overdue. Returns whether it was taken. */
  boolean park(OpenInstance instance, List<Awaited> awaited);
}
