/** Times the planner and the logic by themselves. */
package obligo.testbed.logic;
