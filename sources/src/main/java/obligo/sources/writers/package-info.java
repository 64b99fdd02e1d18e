/** Says how far each kind of writer has come, and which of its times may lack events. */
package obligo.sources.writers;
