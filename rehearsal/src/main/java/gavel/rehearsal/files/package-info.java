/** The CSV and JSON conventions that workloads and records share. */
package gavel.rehearsal.files;
