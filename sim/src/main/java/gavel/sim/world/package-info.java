/** Simulated time, disks, network and machines. All chance comes from one seed, so a run can be replayed. */
package gavel.sim.world;
