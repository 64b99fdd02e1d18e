/** An arithmetic coder, and the models that it learns. They know nothing of verdicts. */
package obligo.verdicts.coding;
