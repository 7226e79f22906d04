/** The canonical encoding of records, and hashes over it. */
package gavel.wire;
