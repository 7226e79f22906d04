/** One auction day to replay: its files, the standard day, and fault schedules. */
package gavel.rehearsal.workload;
