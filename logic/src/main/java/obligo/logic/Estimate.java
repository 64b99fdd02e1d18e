package obligo.logic;

import obligo.language.NumberRange;

/** The range that an aggregate is known to lie in, and the {@link Certainty} of that. */
record Estimate(long certainty, NumberRange range) {}
