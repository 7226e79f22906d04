/** The close: sealing, reporting, and making a cut from a quorum of reports. */
package gavel.core.close;
