/** The bidders and readers of a rehearsal: sealing ahead of time, the open-loop replay, and reading the outcome. */
package gavel.rehearsal.load;
