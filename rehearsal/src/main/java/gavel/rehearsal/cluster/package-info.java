/** Validator processes on this machine: their folders, their lives, and the faults done to them. */
package gavel.rehearsal.cluster;
