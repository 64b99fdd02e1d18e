package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;

/**
 * All that a topic's source said at each time, whether or not a change left a gap. What is assumed
 * of producers holds for the messages of its own time, however much later those are read.
 */
public final class SettingsByTime {
  /** These settings held from the one time until just before the other. */
  public record Period(Source source, long fromMs, long untilMs) {}

  private final List<Period> periods = new ArrayList<>();

  public SettingsByTime(SourceContext context) {
    long fromMs = Long.MIN_VALUE;
    for (SourceSettings.Former it : context.former()) {
      if (it.untilMs() > fromMs) {
        periods.add(new Period(it.source(), fromMs, it.untilMs()));
        fromMs = it.untilMs();
      }
    }
    periods.add(new Period(context.source(), fromMs, Long.MAX_VALUE));
  }

  public Source at(long timeMs) {
    int index = periods.size() - 1;
    while (periods.get(index).fromMs > timeMs) {
      index--;
    }
    return periods.get(index).source;
  }

  /** The periods that this time touches, oldest first. */
  public Stream<Period> between(long fromMs, long untilMs) {
    return periods.stream().filter(it -> it.untilMs > fromMs && it.fromMs <= untilMs);
  }

  /** It ends with the present settings. */
  public Stream<Source> since(long timeMs) {
    return between(timeMs, Long.MAX_VALUE).map(Period::source);
  }

  /** How far back ids must be known at that time. A change cuts short no earlier id's time. */
  public long repeatsWithinMs(long timeMs) {
    long longestMs = 0;
    for (Period it : periods) {
      long withinMs = it.source.timing().repeatsWithinMs();
      if (it.fromMs <= timeMs && timeMs - withinMs < it.untilMs) {
        longestMs = Math.max(longestMs, withinMs);
      }
    }
    return longestMs;
  }
}
