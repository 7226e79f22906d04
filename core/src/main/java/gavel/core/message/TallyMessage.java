package gavel.core.message;

import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.Certified;
import gavel.protocol.tally.CertifiedPart;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.CertifiedTally;
import gavel.protocol.tally.Clearing;
import gavel.protocol.tally.RowsStored;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;

/** One auction's traffic from the opened amounts to the settlement. */
public sealed interface TallyMessage extends Message {
    Digest auction();

    /** The kinds of {@link Certified} value. */
    enum Kind {
        TALLY,
        RESULT,
        ROWS_STORED,
        PRICES,
        MARGINS,
        BULLETINS,
        /** Each process counts these votes for itself, and none hands the certificate on. */
        WINNERS;

        public static Kind of(Clearing.Pass pass) {
            return valueOf(pass.name());
        }
    }

    /** Names one {@link Certified} value of an auction by the shard that signs it. */
    record Item(Kind kind, int shard, int part) {
        public static final Item RESULT = new Item(Kind.RESULT, 0);

        public Item(Kind kind, int shard) {
            this(kind, shard, 0);
        }

        /** Another part under the same certificate. */
        public Item withPart(int number) {
            return new Item(kind, shard, number);
        }

        public static Item of(Certified value) {
            return switch (value) {
                case CertifiedTally tally -> new Item(Kind.TALLY, tally.tally().shard());
                case CertifiedPart part ->
                    new Item(Kind.of(part.whole().pass()), part.whole().shard(), part.number());
                case CertifiedResult _ -> RESULT;
                case RowsStored stored -> new Item(Kind.ROWS_STORED, stored.shard());
            };
        }
    }

    /**
     * A vote, to the whole of the voter's shard. Each process works the statement out for itself.
     *
     * @param roots what the statement is made of, if a process that is behind may second it
     */
    @Tag(130)
    record Signed(Digest auction, Kind kind, List<Digest> roots, Vote vote) implements TallyMessage {}

    /** What the sender holds. */
    @Tag(131)
    record Holds(Digest auction, List<Item> items) implements TallyMessage {}

    @Tag(132)
    record Wants(Digest auction, Item item) implements TallyMessage {}

    @Tag(133)
    record Gives(Certified value) implements TallyMessage {
        @Override
        public Digest auction() {
            return value.auction();
        }

        @Override
        public boolean bulk() {
            return true;
        }
    }
}
