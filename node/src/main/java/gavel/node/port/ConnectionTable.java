package gavel.node.port;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Decides which of clients' connections are kept. A newcomer always gets in, since nobody can prove an account before
 * that. In a full table the oldest stranger at the address with the most makes room. Being idle counts against nobody,
 * because honest standby connections are idle. Safe for any thread.
 *
 * <p>A connection is no stranger once it has proved an account. Nor is it once it has had a receipt, which is all that
 * some clients can show. A receipt counts for less and has a cap of its own, because a bid can be copied.
 * One that has done both counts for most, so no reader takes a bidder's place. Among equals, those that have places keep them.
 * If newcomers took them, a crowd that is too large would cost everyone a handshake for each request.
 */
final class ConnectionTable<C> {
    /** Of one account, for each of the ways to be known. Past it, the oldest is a stranger again. */
    static final int MOST_PER_ACCOUNT = 16;

    /** A bare socket costs its sender almost nothing, so past this part of the table they displace only each other. */
    private static final int PARTS_FOR_HANDSHAKES = 16;

    /** This part is always left to strangers, so that a newcomer lasts long enough to become known. */
    static final int PARTS_FOR_STRANGERS = 4;

    private final Function<C, Object> address;
    private final Groups<C> handshaking = new Groups<>();
    private final Groups<C> strangers = new Groups<>();
    private final Groups<C> receipted = new Groups<>();
    private final Groups<C> proved = new Groups<>();
    private final Groups<C> bidding = new Groups<>();

    /** The first gives way first. */
    private final List<Groups<C>> known = List.of(receipted, proved, bidding);

    private final List<Groups<C>> all = List.of(handshaking, strangers, receipted, proved, bidding);
    private long most;

    ConnectionTable(long most, Function<C, Object> address) {
        this.most = most;
        this.address = address;
    }

    synchronized int size() {
        return handshaking.size() + strangers.size() + known();
    }

    synchronized int known() {
        return receipted.size() + proved.size() + bidding.size();
    }

    synchronized boolean isKnown(C connection) {
        return known.stream().anyMatch(groups -> groups.contains(connection));
    }

    /** Returns the connection that must be closed to make room, if one must. */
    synchronized Optional<C> accepted(C newcomer) {
        Optional<C> displaced = size() >= most ? Optional.of(displace()) : Optional.empty();
        handshaking.add(address.apply(newcomer), newcomer);
        return displaced;
    }

    /** Changes the number of places, and returns the connections that must be closed for that. */
    synchronized List<C> resize(long newMost) {
        most = newMost;
        while (hasTooManyKnown()) {
            addStranger(lowestKnown().removeOldestOfLargest());
        }
        List<C> displaced = new ArrayList<>();
        while (size() > most) {
            displaced.add(displace());
        }
        return displaced;
    }

    synchronized void shookHands(C connection) {
        if (handshaking.remove(connection)) {
            addStranger(connection);
        }
    }

    synchronized void gotReceipt(C connection, Object account) {
        if (strangers.remove(connection)) {
            addKnown(receipted, account, connection);
        }
    }

    synchronized void proved(C connection, Object account) {
        if (remove(connection)) {
            addKnown(proved, account, connection);
        }
    }

    /** It has proved the account, and had a receipt. */
    synchronized void bids(C connection, Object account) {
        if (remove(connection)) {
            addKnown(bidding, account, connection);
        }
    }

    /** Returns whether it was in the table. */
    synchronized boolean remove(C connection) {
        return all.stream().anyMatch(groups -> groups.remove(connection));
    }

    private void addKnown(Groups<C> groups, Object account, C connection) {
        int ofAccount = groups.add(account, connection);
        if (ofAccount > MOST_PER_ACCOUNT) {
            addStranger(groups.removeOldestOf(account));
        } else if (hasTooManyKnown()) {
            Groups<C> lowest = lowestKnown();
            boolean givesWay = lowest.equals(groups) && ofAccount == groups.largestSize();
            addStranger(givesWay ? groups.removeOldestOf(account) : lowest.removeOldestOfLargest());
        }
    }

    private boolean hasTooManyKnown() {
        return known() > most - Math.ceilDiv(most, PARTS_FOR_STRANGERS);
    }

    private Groups<C> lowestKnown() {
        return known.stream().filter(groups -> groups.size() > 0).findFirst().orElseThrow();
    }

    private C displace() {
        boolean tooManyHandshakes = handshaking.size() > most / PARTS_FOR_HANDSHAKES || strangers.size() == 0;
        return (tooManyHandshakes ? handshaking : strangers).removeOldestOfLargest();
    }

    private void addStranger(C connection) {
        strangers.add(address.apply(connection), connection);
    }
}
