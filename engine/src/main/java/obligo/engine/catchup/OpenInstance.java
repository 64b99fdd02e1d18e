package obligo.engine.catchup;

import obligo.model.Event;

/**
 * An instance on its way into a job.
 *
 * @param entry its trigger's place among the epoch's entries in the pending set
 * @param index its trigger's place among the epoch's events
 * @param rule a number in the version of its epoch
 */
record OpenInstance(long epoch, int entry, int index, int rule, Event trigger) {}
