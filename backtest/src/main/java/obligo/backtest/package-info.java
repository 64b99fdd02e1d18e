/**
 * A whole cluster in one process and in virtual time: the production monitors and state machines,
 * with no disks, sockets or sleeping. Backtests run it without faults, and the simulator with them.
 */
package obligo.backtest;
