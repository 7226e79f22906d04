/** The invariants. They are judged from traffic, clients' answers and the core's public face, never its insides. */
package gavel.sim.check;
