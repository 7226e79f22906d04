package gavel.rehearsal.cluster;

import gavel.node.port.Incoming;
import gavel.protocol.api.Outlook;
import gavel.wire.Wire;
import java.util.Set;
import java.util.function.Supplier;

/** The lies told at the API: a validator takes entries and never answers, while it votes and answers all else. */
record Sitting(Supplier<Set<String>> lies) {
    private static final String QUIETLY = "sit";
    private static final String WITH_NOTICE = "sit_with_notice";

    static boolean tells(String lie) {
        return lie.equals(QUIETLY) || lie.equals(WITH_NOTICE);
    }

    /** Returns whether the validator is to see the request. */
    boolean passes(Incoming request) {
        Set<String> told = lies.get();
        if (told.isEmpty()
                || told.stream().noneMatch(Sitting::tells)
                || !request.address().matches("/v1/auctions/[^/]+/entries(\\?.*)?")) {
            return true;
        }
        if (told.contains(WITH_NOTICE)) {
            // Three buy the longest wait that a client allows.
            // The longest wait that it can ask for, and every validator named as one to keep away from.
            byte[] outlook = Wire.encode(new Outlook(Integer.MAX_VALUE, Integer.MAX_VALUE));
            request.notice(outlook);
            request.notice(outlook);
            request.notice(outlook);
        }
        return false;
    }
}
