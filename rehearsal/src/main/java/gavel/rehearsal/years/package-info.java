/** One cluster of real processes through many days, new disks, an archive and a handover. */
package gavel.rehearsal.years;
