/** Who takes part in a simulated day and what they put in, with the secrets that only the simulator knows. */
package gavel.sim.cast;
