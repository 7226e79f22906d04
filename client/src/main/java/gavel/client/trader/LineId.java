package gavel.client.trader;

import gavel.protocol.bid.Line;

/** Names one of an account's lines, in every listing of an auction. */
record LineId(String lot, Line line) {}
