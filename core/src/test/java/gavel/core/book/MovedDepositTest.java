package gavel.core.book;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.slot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MovedDepositTest {
    private static final long BID = Revision.FIRST_DATE + 100;
    private static final long BOOK = Revision.FIRST_DATE + 200;
    private static final Revision CHANGE = new Revision(Revision.FIRST_DATE + 300);
    private static final long MOVED = 1L << 60;
    private static final long OTHER = 2L << 60;

    private final Random random = new Random(1);

    @Test
    @ExpectedToFail(value = "it frees the line that its header names", withExceptions = AssertionError.class)
    void aTiedWithdrawalFreesTheDepositOfTheBidThatABookHasMoved() {
        Entries first = SEALER.seal(List.of(bid(1, BID, MOVED, 1_000)), random);
        Sealer.SealedSet late =
                SEALER.sealBook(List.of(bid(1, BOOK, OTHER, 50), bid(2, BOOK, MOVED, 1_000)), false, random);
        Sealer.Value withdrawal = new Sealer.Value(
                ACCOUNT, 0, Line.FIRST, CHANGE, MOVED, Optional.empty(), Money.ZERO, 0, new Scope.Tied(BID));
        Book book = BookTest.emptyBook(Edition.V7, 1);

        List.of(
                        first,
                        late.members().only(0),
                        late.members().only(1),
                        late.commit(),
                        SEALER.seal(List.of(withdrawal), random))
                .forEach(entry -> book.count(slot(entry), entry, 0));

        assertThat(book.heldCents(ACCOUNT.key().verifyingKey())).isEqualTo(50);
    }

    private static Sealer.Value bid(int line, long revision, long mark, long depositCents) {
        return Sealer.Value.bid(
                ACCOUNT, 0, Line.numbered(line), new Revision(revision), mark, Money.ZERO, new Money(depositCents));
    }
}
