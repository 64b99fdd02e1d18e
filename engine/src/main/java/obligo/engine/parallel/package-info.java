/**
 * How a busy monitor uses several cores. A step hands tasks to the host's workers, and waits for
 * them all. The tasks share nothing that any of them changes, so what a monitor says does not
 * depend on their order, or on whether they had threads.
 */
package obligo.engine.parallel;
