package gavel.client.trader;

import gavel.protocol.bid.Line;

/** Names one of an account's lines, in every listing of an auction. */
record LineId(String lot, Line line) {
    /** For a withdrawal that does its work from any line, when another word has the one that it would take. */
    static LineId spare(String lot, long mark) {
        return new LineId(lot, new Line(-1, mark));
    }
}
