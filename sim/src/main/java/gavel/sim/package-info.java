/** The deterministic simulator: whole auction days of the real core, under faults, replayable from a seed. */
package gavel.sim;
