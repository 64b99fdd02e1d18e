/** The plans of all versions of the rules, and what a change means for open instances. */
package obligo.engine.rules;
