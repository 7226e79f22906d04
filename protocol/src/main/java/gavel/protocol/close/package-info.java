/** Reports and cuts, and the proof that a cut holds every bid with a receipt. */
package gavel.protocol.close;
