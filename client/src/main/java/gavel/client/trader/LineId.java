package gavel.client.trader;

import gavel.protocol.bid.Line;

/** Names one of an account's bids, in every listing of an auction. */
record LineId(String lot, Line line) {}
