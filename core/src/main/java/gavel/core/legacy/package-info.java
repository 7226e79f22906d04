/** What the validator keeps only to close the auctions that a release before 4.0.0 left open. Nothing new passes through it. */
package gavel.core.legacy;
