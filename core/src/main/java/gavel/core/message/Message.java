package gavel.core.message;

import gavel.protocol.Move;
import gavel.wire.Tag;
import java.util.List;

/**
 * What one process sends another. Tags: 1-19 recovery, 20-49 lanes and the close, 50-89 the log, 90-129 opening,
 * 130-159 tallies, 160-169 refilling, 170-179 links, 180-189 rolls. Any field may be a lie, so a handler checks every index and size before it uses it.
 */
public sealed interface Message
        permits Message.Heartbeat,
                Message.Ping,
                Message.Echo,
                Message.Lagging,
                Message.Moved,
                OpeningMessage,
                RecoveryMessage,
                BiddingMessage,
                LogMessage,
                TallyMessage,
                ResultMessage,
                SlotsMessage,
                RollMessage,
                RefillMessage,
                HoldingsMessage {
    /** No encoded message is longer. */
    int MAX_BYTES = 32 << 20;

    /** Whether it travels on the peer's second connection, where it cannot delay a vote. */
    default boolean bulk() {
        return false;
    }

    /** Whether a process that is far behind should drop it unread, since what it carries can be fetched more cheaply. */
    default boolean perishable() {
        return false;
    }

    /** Whether, far from a close, it may wait for the next tick and share its packet. */
    default boolean rides() {
        return false;
    }

    /** Whether it may wait so even then, since no bid depends on it. */
    default boolean ridesNearAClose() {
        return false;
    }

    /**
     * A sign of life, with the sender's clock.
     *
     * @param active whether the sender has finished recovery
     * @param backlogNs how long its oldest job of an opening has waited
     * @param resting whether the sender has nothing near, and will send these less often
     * @param lotsThatFit how many lots the sender has room for, in all unsettled auctions together
     * @param headsPerSecond the sender's {@link gavel.core.host.Host#headsPerSecond}
     * @param boot the number that the sender votes with, or else 0
     */
    @Tag(1)
    record Heartbeat(
            long wallNs, boolean active, long backlogNs, boolean resting, int lotsThatFit, int headsPerSecond, int boot)
            implements Message {
        public Heartbeat(
                long wallNs, boolean active, long backlogNs, boolean resting, int lotsThatFit, int headsPerSecond) {
            this(wallNs, active, backlogNs, resting, lotsThatFit, headsPerSecond, 0);
        }

        public Heartbeat ofBoot(int number) {
            return new Heartbeat(wallNs, active, backlogNs, resting, lotsThatFit, headsPerSecond, active ? number : 0);
        }

        @Override
        public boolean rides() {
            return true;
        }
    }

    /** The sender's bidders keep waiting for the receiver's ticks, while most others' have come. */
    @Tag(172)
    record Lagging() implements Message {}

    /** Some or all of the moves that the sender knows. */
    @Tag(4)
    record Moved(List<Move> moves) implements Message {}

    /** Asks for an {@link Echo}, to learn how far behind the receiver's bulk link to the sender is. */
    @Tag(170)
    record Ping(long sentNs) implements Message {}

    /** It queues behind all the bulk that was sent before it. */
    @Tag(171)
    record Echo(long sentNs) implements Message {
        @Override
        public boolean bulk() {
            return true;
        }
    }
}
