/** Workloads, local clusters, faults, the record checker and the simulator. */
package gavel.rehearsal;
