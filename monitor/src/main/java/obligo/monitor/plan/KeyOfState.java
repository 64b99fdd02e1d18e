package obligo.monitor.plan;

import java.util.List;
import obligo.language.Literal;

/** One key of the state with this number: a value for each of its key fields. */
public record KeyOfState(int state, List<Literal> values) {}
