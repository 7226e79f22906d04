/** The commands that run a test cluster: demo, cluster, workload and rehearse. */
package gavel.cli.rehearsal;
