package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;

/** What the exchange's orders and the trader's own deposits have left the account free to do. */
final class Terms {
    private boolean cancelled;
    private boolean postponed;
    private boolean closed;
    private boolean suspended;
    private boolean narrow;
    private boolean lacksNorth;
    private boolean hasVoidBids;
    private boolean hasOwnDeposits;

    void note(Step.Command command) {
        hasOwnDeposits |= command.rows().stream().anyMatch(row -> row.deposit() > 0);
    }

    void undergo(Step.Event event) {
        switch (event) {
            case CANCEL -> cancelled = true;
            case CLOSE -> closed = true;
            case POSTPONE, NARROW -> {
                postponed = true;
                cancelled = false;
                suspended = false;
                lacksNorth = false;
                narrow = event == Step.Event.NARROW;
            }
            case DROP_NORTH, SUSPEND, REVOKE -> {
                lacksNorth |= event == Step.Event.DROP_NORTH && !cancelled;
                suspended |= event == Step.Event.SUSPEND;
                hasVoidBids = true;
            }
            default -> {}
        }
    }

    boolean isCancelled() {
        return cancelled;
    }

    boolean wasPostponed() {
        return postponed;
    }

    boolean hasVoidBids() {
        return hasVoidBids;
    }

    boolean isOpen() {
        return !cancelled && !closed && !suspended;
    }

    boolean takesNothingOn(String lot) {
        return closed || suspended || (lacksNorth && lot.equals(Row.WHOLE));
    }

    /** Whether the terms give the command no reason to fail. {@code bid again} names void bids, as left out. */
    boolean allow(Step.Command command) {
        return isOpen()
                && !narrow
                && !hasOwnDeposits
                && command.rows().stream().noneMatch(row -> takesNothingOn(row.lot()))
                && !(hasVoidBids && command.verb() == Step.Verb.AGAIN);
    }
}
