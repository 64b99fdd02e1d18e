/** How a process's heap is divided among its replicas and their tasks. */
package obligo.engine.heap;
