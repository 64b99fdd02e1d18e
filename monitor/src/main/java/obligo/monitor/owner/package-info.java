/**
 * The owner's side: starts instances, asks for what it cannot see, progresses them with the
 * answers, and hands their verdicts to the docket. It reaches settlers only through {@link
 * obligo.monitor.owner.Source}.
 */
package obligo.monitor.owner;
