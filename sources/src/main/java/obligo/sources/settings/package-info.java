/** What {@code sources.json} says, how that is checked, and how it changes with the rules. */
package obligo.sources.settings;
