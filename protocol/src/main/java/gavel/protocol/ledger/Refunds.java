package gavel.protocol.ledger;

import gavel.protocol.tally.Charges;
import gavel.wire.Digest;

/** All that curtailments have given back to each account of what one auction charged it. */
public record Refunds(Digest auction, Charges paid) {}
