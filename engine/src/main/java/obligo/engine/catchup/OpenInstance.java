package obligo.engine.catchup;

import obligo.model.Event;
import obligo.verdicts.pending.EpochInstances;

/** An instance on its way into a job. Its rule is a number in the version of its epoch. */
record OpenInstance(EpochInstances pending, int entry, int rule, Event trigger) {}
